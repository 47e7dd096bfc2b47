/** A browser gives up its downloads when the network changes, as a phone's often does. */

/** The pause before each further try to download the worker or the core. */
export const PAUSES_BEFORE_RELOADING_MS = [100, 500, 2000];
