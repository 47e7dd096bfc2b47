/** What a `Device` needs of its platform: a way to the Rust core, whose words `circlestore-bindings` defines. */

import { CirclestoreError, type ErrorName } from "./error.js";
import type { Connection, DeviceEvent, ExpectedCode, LogLevel, NewStore } from "./types.js";
import type { JsonRows, JsonValue } from "./values.js";

export type Command = { command: string } & Record<string, unknown>;

export interface Failure {
  name: ErrorName;
  message: string;
}

export type Answer = { value: unknown } | { failure: Failure };

/** What the core says unasked. */
export type Notice =
  | Exclude<DeviceEvent, { type: "connection" | "trouble" }>
  | { type: "trouble"; failure: Failure }
  | { type: "connection"; state: Connection; failure: Failure | null }
  | { type: "rows"; watch: string; rows: JsonRows }
  | { type: "watchFailed"; watch: string; failure: Failure }
  | { type: "committedElsewhere" }
  /** The browser's own: another tab's core has taken over, and knows no live query. */
  | { type: "handedOver" }
  /** The browser's own: this tab has lost its device, and every later call fails. */
  | { type: "ended"; failure: Failure };

export type Enrolment =
  | { how: "open" }
  | ({ how: "create" } & NewStore)
  | { how: "import"; store: NewStore; from: string }
  | { how: "join"; code: string; relays?: readonly string[]; expect?: ExpectedCode };

export interface Opening {
  enrolment: Enrolment;
  /** In Base64. */
  key?: string;
  schema?: number;
  salvage?: boolean;
  allowPlain?: boolean;
  rootCertificates?: string;
  logLevel?: LogLevel;
}

export interface Host {
  /** Only a browser may delete a device unasked. */
  readonly isEvictable?: boolean;
  /** Runs a command. The caller waits for the answer before it sends another. */
  run(command: Command): Promise<unknown>;
  /** A query's rows, if they can be had at once and on this thread. No command may be under way. */
  tryQuery?<V>(sql: string, parameters: JsonValue[], decode: (found: JsonRows) => V): Promise<V> | undefined;
  /** Waits until the device is current. Commands go on meanwhile. */
  sync(timeoutMs: number | undefined): Promise<void>;
  /** A browser has no background tasks. */
  syncInBackground?(timeoutMs: number): Promise<boolean>;
  /** Reads an audit from a relay. Commands go on meanwhile. */
  log(query: object): Promise<unknown>;
  /** With no argument, connects unless another tab has chosen otherwise. */
  setOnline(online?: boolean): Promise<void>;
  /** Speaks for this tab or process alone. */
  setOnScreen(onScreen: boolean): Promise<void>;
  close(): Promise<void>;
}

export type OpenHost = (name: string, opening: Opening, hear: (notice: Notice) => void) => Promise<Host>;

export function toError({ name, message }: Failure): CirclestoreError {
  return new CirclestoreError(name, message);
}

export function unwrap(answer: Answer): unknown {
  if ("failure" in answer) throw toError(answer.failure);
  return answer.value;
}

export const CLOSED: Failure = { name: "Closed", message: "this device has been closed; open it again" };

/** How long live queries may wait for the end of a burst of writes. */
export const LONGEST_PAUSE_MS = 500;
