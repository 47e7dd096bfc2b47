/** What both entry points export beside `create`, `join`, `open` and `erase`. */

export type { Device } from "./device.js";
export * from "./error.js";
export type * from "./types.js";
