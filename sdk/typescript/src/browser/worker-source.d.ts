/** The worker with all that it imports, as one script. The build writes it. */
export const WORKER_SOURCE: string;
