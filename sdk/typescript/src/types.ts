/** The plain data that the API takes and returns. Ids are text, as they are in the system tables. */

import type { CirclestoreError, ErrorName } from "./error.js";

/** A value that SQL returns. An integer is a `number` where that is exact, and a `bigint` beyond 2^53. */
export type Value = null | number | bigint | string | Uint8Array;

/** A value for a `?` placeholder. A whole `number` binds as an integer, and a boolean as 0 or 1. */
export type Parameter = Value | boolean;

/** A row, by column name. A name that repeats gets `:1`, `:2` and so on, so that no column is lost. */
export type Row = Record<string, Value>;

/** Rows as arrays of values, in the order of `columns`, whose names are as SQLite gives them and may repeat. */
export interface Arrays {
  columns: string[];
  rows: Value[][];
}

/** What some statements did. */
export interface Result<R = Row> {
  /** The rows of the last statement that has any columns. */
  rows: R[];
  /** That statement's column names, which may repeat. */
  columns: string[];
  /** The same rows as arrays, in the order of `columns`. */
  arrays: Value[][];
  /** How many rows were inserted, updated or deleted. */
  changes: number;
  /** The `INTEGER PRIMARY KEY` of the last row that these statements inserted, or null. */
  lastInsertRowid: number | bigint | null;
}

/** What is durable on this device. */
export interface Written {
  /** The write's id in the outbox, or null if no row changed. */
  write: string | null;
}

/** An open transaction. It sees its own changes; references are checked when it commits. */
export interface Transaction {
  execute<R = Row>(sql: string, parameters?: readonly Parameter[]): Promise<Result<R>>;
  query<R = Row>(sql: string, parameters?: readonly Parameter[]): Promise<R[]>;
  queryArrays(sql: string, parameters?: readonly Parameter[]): Promise<Arrays>;
}

/** `pending` is durable on this device and `saved` on the relays. The other three are final. */
export type ItemState = "pending" | "saved" | "applied" | "lost" | "rejected" | "unknown";

/** A row of `circlestore_outbox`: a write or a membership change of this device. */
export interface OutboxItem {
  id: string;
  kind: string;
  state: ItemState;
  /** Why it lost or was rejected, has no verdict, or is held back. */
  error: ErrorName | null;
  /** What it says, as JSON. */
  content: string;
}

/** A row of `circlestore_conflicts`: one change that lost, or one row that was set aside. */
export interface Conflict {
  audience: string;
  position: number;
  ordinal: number;
  /** The write that lost, or that deleted the parent. Its conflicts are resolved together. */
  write: string;
  author: string;
  error: ErrorName;
  table_name: string | null;
  change: "insert" | "update" | "delete" | null;
  /** The columns, as a JSON object. */
  content: string;
  /** From before format 9: the deleted store rows that it needs, as JSON. Later ones are in `circlestore_parents`. */
  parents: string | null;
  /** In how many audiences the write's conflicts must be restored together. */
  parts: number;
}

export type AudienceState = "reloading" | "ready";

/** Where a device stands. */
export interface Status {
  /** How far it has applied the log. */
  position: number;
  /** How many outbox items have no outcome yet. */
  pending: number;
  /** Whether they wait because the user has spent a budget. */
  overBudget: boolean;
  revoked: boolean;
  /** An admin has suspended the device. It keeps its rows, but queries of them fail with `Suspended`. */
  suspended: boolean;
  /** The browser has not agreed to keep the device, and may delete it with its pending writes. */
  evictable: boolean;
  /** By circle id, and `store`. Readers at the same position have the same digest. */
  audiences: Record<
    string,
    { state: AudienceState; epoch: number | null; digest: string; error: ErrorName | null }
  >;
}

/** One of the devices that act for a user. Each reads all that she may read. */
export interface UserDevice {
  id: string;
  /** The position at which it joined. */
  joined: number;
  /** The device whose link it joined with, or null if it joined with an invite or founded the store. */
  linkedBy: string | null;
}

/**
 * The kind of code that `join` accepts. Ask for a link only where the user says that she made it herself, since the
 * device that made it reads all that she reads.
 */
export type ExpectedCode = "invite" | "link" | "paper" | "replacement" | "any";

/** `offline` is by request. A device that has lost its relay is `connecting`. */
export type Connection = "offline" | "connecting" | "connected";

/** Something that syncing did. Events follow the commit that they describe. */
export type DeviceEvent =
  /** An item of this device's outbox was committed, as `pending`, or has moved on. */
  | { type: "outbox"; id: string; state: ItemState; error: ErrorName | null }
  /** A write by any device was decided. Each audience's verdict is null if it applied, or why it lost. */
  | {
      type: "decided";
      author: string;
      id: string;
      position: number;
      verdicts: Record<string, ErrorName | null>;
    }
  /** The write `id` lost, or set rows aside: `rows` more are in `circlestore_conflicts`. */
  | { type: "conflicts"; audience: string; position: number; id: string; rows: number }
  /** A circle began to load, or appeared. */
  | { type: "circle"; id: string; state: AudienceState }
  /** This device was removed, and the audience's rows have left it. Nobody deleted them. */
  | { type: "accessLost"; audience: string }
  /** Another device now acts for this user. Show it to her: if she does not know it, she should revoke it. */
  | { type: "deviceAdded"; device: UserDevice }
  /** This device turned out to be a copy, and now has the id `device`. If no other copy is in use, revoke `original`. */
  | { type: "copied"; original: string; device: string }
  /** How far an audience has replayed the log. */
  | { type: "progress"; audience: string; position: number; head: number }
  /** How much of a circle, or of the store's checkpoints, has been loaded. `share` goes from 0 to 1. */
  | { type: "loading"; audience: string; bytes: number; totalBytes: number; rows: number; share: number }
  /** Checkpoints took the device past the writes in between, for which no `decided` event comes. */
  | { type: "loaded"; from: number; to: number }
  /** Something is wrong that syncing works around: `BadCheckpoint` or `Diverged`. In a browser, also `StorageCleared`. */
  | { type: "trouble"; error: CirclestoreError }
  /** A line of the diagnostic log, if `logLevel` asked for that. It never holds a row or a key. */
  | { type: "logged"; level: LogLevel; line: string }
  /** The device has all that a relay had saved by this time, in ms since 1970. It comes at most once a second. */
  | { type: "synced"; at: number }
  /** The device is off screen, and is sent no writes until it next catches up. */
  | { type: "resting" }
  /** The connection changed. `error` says why it was lost. */
  | { type: "connection"; state: Connection; error: CirclestoreError | null };

/** What to read of one audience's log. */
export interface LogQuery {
  /** A circle's id or name. By default, the store. */
  audience?: string;
  /** Only this table's rows. */
  table?: string;
  /** Only the row of `table` with this primary key, less its audience. */
  key?: readonly Parameter[];
  /** Changes to members, devices and keys, and not to rows. */
  roster?: boolean;
  /** Reads forwards from this position. */
  after?: number;
  /** Only so many entries, by default 1,000: the next ones with `after`, and otherwise the latest. */
  limit?: number;
}

/** What an audit found. */
export interface Log {
  /** Oldest first. */
  entries: LogEntry[];
  /** It covers what came after this position: the one asked for, or the last that the relay has trimmed. */
  after: number;
  /** How many older entries the limit left out. With `after`, it is above 0 if later ones follow. */
  leftOut: number;
  /** Whether it is certain that the relay left nothing out. */
  provenWhole: boolean;
  /** After a restore, the relay lacks some entries up to this position. */
  lostThrough: number | null;
}

/** One write or roster change, whose signature has been checked. */
export interface LogEntry {
  position: number;
  /** In seconds since 1970, by the relay's clock. */
  savedAt: number;
  id: string;
  user: string;
  /** The user's name, also if they have since been revoked. */
  name: string | null;
  device: string;
  /** Why it lost, if it did. */
  error: ErrorName | null;
  /** What it asked for. `content` is a JSON object. */
  changes: { change: string; table: string | null; content: string }[];
}

/** A one-time code. It works once its outbox item is saved. */
export interface Invitation {
  code: string;
  id: string;
}

/** What `undoDelete` has done. */
export interface Undone {
  /** The outbox ids of its writes, in order. */
  writes: string[];
  /**
   * How many rows are still gone, or still have a nulled reference. Others may be able to bring them back.
   * It is null if that is unknown, because the store has forgotten the delete.
   */
  left: number | null;
}

/** What it takes to create a store. */
export interface NewStore {
  relays: readonly string[];
  /** SQLite DDL. Any INSERT statements in it become the store's first rows. */
  schema: string;
  /** The name of the first admin. */
  user: string;
  /** The operator's token for creating stores, where the relay asks for one. */
  token?: string;
}

/** A store that starts with the rows of a SQLite file. */
export interface ImportedStore extends Omit<NewStore, "schema"> {
  /** The path of the file, which is only read. A browser cannot import one. */
  from: string;
  /** By default, the file's own. */
  schema?: string;
}

/** Asking for one level also gives those before it. */
export type LogLevel = "warn" | "info" | "debug" | "trace";

/** How to open a device. */
export interface Options {
  /** False opens it without connecting. Creating and joining always connect. */
  online?: boolean;
  /** 32 bytes that encrypt the database. Without them a browser keeps a key of its own, and Node uses none. */
  key?: Uint8Array;
  /** Node only, for an encrypted folder that has failed as `DatabaseDamaged`: cuts it back to its last whole commit first. */
  salvage?: boolean;
  /** The `PRAGMA user_version` that the app was written for. It then goes on working after a later migration. */
  schema?: number;
  /** Allows `ws://` to another machine. */
  allowPlain?: boolean;
  /** Node only: a PEM file of root certificates to trust beside the system's. */
  rootCertificates?: string;
  /** Asks for the diagnostic log, which then comes as `logged` events. In a browser, the tab that has the database decides. */
  logLevel?: LogLevel;
  /** Hears events from the start, such as the progress of a join. */
  onEvent?: (event: DeviceEvent) => void;
}

export interface JoinOptions extends Options {
  /** By default, only an invite. */
  expect?: ExpectedCode;
  /** Replaces the relays that the code names. */
  relays?: readonly string[];
}

/** One device's sign-in. It is plain data, to keep until the device has joined. */
export interface SignIn {
  /** For the request to the provider. */
  nonce: string;
  /** What to show the user after `ApprovalNeeded`. */
  approvalCode: string;
  /** Whoever has this and the token can join in this device's place. */
  secret: string;
}

export interface SignInRequest {
  /** The sign-in service's URL. */
  service: string;
  attempt: SignIn;
  /** The provider's ID token. */
  token: string;
}

export interface SignInOptions extends Options {
  /** She has lost her devices, and an admin is to approve this one. */
  lost?: boolean;
}

/** Ends a subscription or a live query. */
export type Unsubscribe = () => void;
