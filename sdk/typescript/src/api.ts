/** What both entry points export beside `create`, `join`, `open` and `erase`. */

export type { ArchiveOptions, ArchiveQueryOptions, Retired } from "./archives.js";
export type { Device } from "./device.js";
export * from "./error.js";
export type { FeedBatch, FeedChange, FeedColumn, FeedPage, FeedTable } from "./feed.js";
export type { FileContent, FileReadOptions, FileStatus } from "./files.js";
export type * from "./types.js";
export { type FailedWork, failedWork, type SyncStatus, watchSyncStatus } from "./overview.js";
