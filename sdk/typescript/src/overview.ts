/** What an app shows of syncing as a whole: how far it is, and which of its user's work has failed. */

import type { Device } from "./device.js";
import type { CirclestoreError, ErrorName } from "./error.js";
import type { Host } from "./host.js";
import type { Connection, DeviceEvent, OutboxItem, Unsubscribe } from "./types.js";

export interface SyncStatus {
  connection: Connection;
  /** Why the connection was lost, until it is back. */
  error: CirclestoreError | null;
  /** How many of this device's writes and membership changes no relay has saved yet. Null until they are counted. */
  unsaved: number | null;
  /** Whether the browser may delete the device, and those with it. Null until that is known. */
  isEvictable: boolean | null;
  /** Whether the relay is sending it every write, and it has read all that it has been told of. Not while it rests off screen. */
  isCurrent: boolean;
  /** As `syncedAt()`: a time by which it had all that a relay had saved, in ms since 1970. Null if it never has. */
  lastSyncedAt: number | null;
}

/**
 * A write or a membership change of this user's that did not take effect, or that set rows aside. Or anyone's
 * migration that has set rows aside, or delete that has done so in a circle of hers. Those rows may be her own.
 */
export interface FailedWork {
  id: string;
  kind: OutboxItem["kind"];
  error: ErrorName | null;
  /** Its state, while `retry` and `dismiss` take it. Null if only its conflicts are left, or another device made it. */
  state: "lost" | "rejected" | "unknown" | null;
  /** What it asked for, as JSON. Null with `state`. */
  content: string | null;
  /** How many rows `restoreConflicts` and `dismissConflicts` would take. */
  conflicts: number;
}

/** The author of the rows that a migration sets aside. */
const NOBODY = "'0000000000000000'";

/** Its parameter is the user. */
export const FAILED_WORK = `
  SELECT id, max(kind) AS kind, max(error) AS error, max(state) AS state, max(content) AS content, sum(conflicts) AS conflicts
  FROM (
    SELECT id, kind, error, state, content, 0 AS conflicts, seq, NULL AS position
    FROM circlestore_outbox WHERE state IN ('lost', 'rejected', 'unknown')
    UNION ALL
    SELECT write, iif(parts = 0 OR author = ${NOBODY}, 'migrate', 'write'), error, NULL, NULL, 1, NULL, position
    FROM circlestore_conflicts WHERE author = ? OR author = ${NOBODY} OR audience != 'store' AND error = 'ParentDeleted')
  GROUP BY id ORDER BY min(position) NULLS LAST, min(seq)`;

/** This user's failed items and unresolved conflicts as one list, with each write once. */
export function failedWork(device: Device): Promise<FailedWork[]> {
  return device.query(FAILED_WORK, [device.user]);
}

export type Standing = Omit<SyncStatus, "unsaved" | "isEvictable">;

export const UNSYNCED: Standing = {
  connection: "offline",
  error: null,
  isCurrent: false,
  lastSyncedAt: null,
};

/** It is the same object if the event has changed nothing. */
export function standingAfter(before: Standing, event: DeviceEvent): Standing {
  if ((event.type === "progress" || event.type === "loading") && event.audience === "store") {
    const isCurrent =
      before.connection === "connected" && event.type === "progress" && event.position >= event.head;
    return isCurrent === before.isCurrent ? before : { ...before, isCurrent };
  }
  if (event.type === "synced") return { ...before, lastSyncedAt: event.at };
  if (event.type === "resting") return { ...before, isCurrent: false };
  if (event.type !== "connection") return before;
  return {
    connection: event.state,
    error: event.error ?? (event.state === "connecting" ? before.error : null),
    isCurrent: false,
    lastSyncedAt: before.lastSyncedAt,
  };
}

/** A device keeps its standing under this key, which is the same if the hooks are bundled apart from it. */
const STANDING = Symbol.for("circlestore standing");

export function withStanding(device: Device, standing: () => Standing, host: Host): Device {
  return Object.defineProperty(device, STANDING, { value: { standing, host } });
}

/** Calls `onStatus` with how syncing stands, and again whenever that changes. */
export function watchSyncStatus(device: Device, onStatus: (status: SyncStatus) => void): Unsubscribe {
  const { standing, host }: { standing(): Standing; host: Host } = Reflect.get(device, STANDING);
  let [shown, unsaved]: [Standing, number | null] = [standing(), null];
  /** The folder's record, which stands until the device has synced again. */
  let stored: number | null = null;
  // Calls are answered in order, so this comes before the first count.
  device.syncedAt().then(
    (at) => (stored = at),
    () => {},
  );
  const show = (failure?: { error: CirclestoreError }) => {
    shown = standing();
    const lastSyncedAt = shown.lastSyncedAt ?? stored;
    onStatus({ ...shown, ...failure, lastSyncedAt, unsaved, isEvictable: host.isEvictable ?? false });
  };
  const unsubscribe = device.subscribe(() => standing() !== shown && show());
  const unwatch = device.watch<{ items: number }>(
    "SELECT count(*) AS items FROM circlestore_outbox WHERE state = 'pending'",
    [],
    ([counted]) => ((unsaved = counted!.items), show()),
    (error) => ((unsaved = null), show({ error })),
  );
  return () => (unsubscribe(), unwatch());
}

/** Its rows change with the schema. */
export const SCHEMA = "SELECT sql FROM sqlite_schema";
