/** What one device's files, locks and channels are called, among everything else that an origin has. */

const scoped = (name: string) => `circlestore-${encodeURIComponent(name)}`;

export const directoryOf = scoped;

/** Held by the tab whose worker has the database. */
export const ownerLock = (name: string) => `${scoped(name)}/owner`;

/** Held by each tab for as long as it has the device open. The channel that it listens on has the same name. */
export const callerLock = (name: string, caller: string) => `${scoped(name)}/caller/${caller}`;

/** The owner listens here. */
export const requestChannel = (name: string) => `${scoped(name)}/requests`;

/** A new owner announces itself here. */
export const ownerChannel = (name: string) => `${scoped(name)}/owners`;
