/** A `Host` for Node and React Native, whose core is `JsonDevice` in `circlestore-bindings`. */

import { type Answer, type Command, type Host, type Notice, type Opening, unwrap } from "./host.js";
import { Notices } from "./notices.js";
import type { TakeStep } from "./sign-in.js";
import type { JsonRows, JsonValue } from "./values.js";

export type Callback = (request: number, json: string) => void;

/** One open device. */
export interface Core {
  send(request: number, kind: string, json: string): void;
  tryQuery(sql: string, parameters: string): string | null;
  /** Where the runtime does not free it by itself. */
  free?(): void;
}

/** What a runtime provides. */
export interface Library {
  open(request: number, folder: string, opening: string, callback: Callback): Core;
  erase(request: number, folder: string, callback: Callback): void;
  /** Runs `work` in a later turn of the event loop, after the callbacks that are due. */
  afterQueuedMessages(work: () => void): void;
}

const NOTICE = 0;
/** A loop that does nothing but query must still let timers and sockets run. */
const QUERIES_BETWEEN_PAUSES = 64;

export async function eraseWith(library: Library, folder: string): Promise<void> {
  const json = await new Promise<string>((done) => library.erase(1, folder, (_, json) => done(json)));
  unwrap(JSON.parse(json));
}

export function stepsWith(library: Library): TakeStep {
  return async (step) => {
    let core: Core | undefined;
    const json = await new Promise<string>((done) => {
      core = library.open(1, "", JSON.stringify(step), (_, json) => done(json));
    });
    core?.free?.();
    return unwrap(JSON.parse(json));
  };
}

/**
 * The columns that each query had last time, and the text that listed them. An object's keys are quicker to set with
 * strings that have been used as keys before.
 */
const knownColumns = new Map<string, { listed: string; keys: string[] }>();
const MOST_KNOWN_QUERIES = 1000;
const LONGEST_KNOWN_QUERY = 10_000;

/** `found` has the rows in JSON, and then a NUL before each column's name. No name repeats. */
function parseRows(sql: string, found: string): JsonRows {
  const end = found.indexOf("\0");
  let known = knownColumns.get(sql);
  if (known?.listed !== found.slice(end + 1)) {
    if (knownColumns.size === MOST_KNOWN_QUERIES) knownColumns.clear();
    // A slice would keep all of `found` in memory.
    const listed: string = JSON.parse(JSON.stringify(found.slice(end + 1)));
    known = { listed, keys: listed.split("\0") };
    if (sql.length <= LONGEST_KNOWN_QUERY) knownColumns.set(sql, known);
  }
  const { keys } = known;
  return { columns: keys, keys, rows: JSON.parse(found.slice(0, end)), changes: 0, lastInsertRowid: null };
}

export class NativeHost implements Host {
  readonly #library: Library;
  readonly #notices: Notices;
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  readonly #syncs = new Set<Promise<unknown>>();
  #core!: Core;
  #requests = 0;
  #queries = 0;

  private constructor(library: Library, hear: (notice: Notice) => void) {
    this.#library = library;
    this.#notices = new Notices(hear, library.afterQueuedMessages);
  }

  static async open(
    library: Library,
    folder: string,
    opening: Opening,
    hear: (notice: Notice) => void,
  ): Promise<Host> {
    const host = new NativeHost(library, hear);
    try {
      await host.#request((request) => {
        host.#core = library.open(request, folder, JSON.stringify(opening), host.#receive);
      });
      return host;
    } catch (error) {
      host.#core?.free?.();
      throw error;
    }
  }

  run(command: Command): Promise<unknown> {
    return this.#ask("run", command);
  }

  tryQuery<V>(sql: string, parameters: JsonValue[], decode: (found: JsonRows) => V): Promise<V> | undefined {
    // The command refuses what is no text, or has half a surrogate pair.
    if (typeof sql !== "string" || !sql.isWellFormed()) return undefined;
    const found = this.#core.tryQuery(sql, JSON.stringify(parameters));
    if (found === null) return undefined;
    const rows = decode(parseRows(sql, found));
    if (++this.#queries % QUERIES_BETWEEN_PAUSES !== 0) return Promise.resolve(rows);
    return new Promise((resolve) => this.#library.afterQueuedMessages(() => resolve(rows)));
  }

  async sync(timeoutMs: number | undefined): Promise<void> {
    await this.#askOnline("sync", timeoutMs);
  }

  syncInBackground(timeoutMs: number): Promise<boolean> {
    return this.#askOnline("syncInBackground", timeoutMs) as Promise<boolean>;
  }

  log(query: object): Promise<unknown> {
    return this.#askOnline("log", query);
  }

  async setOnline(online = true): Promise<void> {
    // Syncs are interrupted. An audit that is under way has a connection of its own, and goes on to its end.
    const underWay = online ? [] : [...this.#syncs];
    await this.#ask("setOnline", online);
    await Promise.allSettled(underWay);
  }

  async setOnScreen(onScreen: boolean): Promise<void> {
    await this.#ask("setOnScreen", onScreen);
  }

  async close(): Promise<void> {
    await this.setOnline(false);
    await this.#ask("close");
    this.#core.free?.();
  }

  #askOnline(kind: string, argument: unknown): Promise<unknown> {
    const answer = this.#ask(kind, argument);
    this.#syncs.add(answer);
    return answer.finally(() => this.#syncs.delete(answer));
  }

  #ask(kind: string, argument: unknown = null): Promise<unknown> {
    return this.#request((request) => this.#core.send(request, kind, JSON.stringify(argument)));
  }

  async #request(send: (request: number) => void): Promise<unknown> {
    const request = (this.#requests = (this.#requests % 0xffffffff) + 1);
    send(request);
    return unwrap(await new Promise<Answer>((resolve) => this.#waiting.set(request, resolve)));
  }

  readonly #receive: Callback = (request, json) => {
    if (request === NOTICE) return this.#notices.receive(json);
    this.#notices.flush();
    this.#waiting.get(request)?.(JSON.parse(json));
    this.#waiting.delete(request);
  };
}
