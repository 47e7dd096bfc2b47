/** The way to the native core, which `crates/circlestore-napi` builds. */

import { createRequire } from "node:module";
import { resolve } from "node:path";
import { setImmediate } from "node:timers/promises";

import {
  type Answer,
  type Command,
  type Host,
  type Notice,
  type OpenHost,
  type Opening,
  unwrap,
} from "../host.js";
import { Notices } from "../notices.js";
import type { JsonRows, JsonValue } from "../values.js";

interface Core {
  run(request: number, command: string): void;
  tryQuery(sql: string, parameters: string): string | null;
  sync(request: number, timeoutMs: number | undefined): void;
  log(request: number, query: string): void;
  setOnline(request: number, online: boolean): void;
  setOnScreen(request: number, onScreen: boolean): void;
  close(request: number): void;
}

type Callback = (request: number, json: string) => void;

const NOTICE = 0;
/** A loop that does nothing but query must still let timers and sockets run. */
const QUERIES_BETWEEN_PAUSES = 64;

const native: {
  Core: new (request: number, folder: string, opening: string, callback: Callback) => Core;
  erase(request: number, folder: string, callback: Callback): void;
} = createRequire(import.meta.url)(`./circlestore.${process.platform}-${process.arch}.node`);

/** Deletes a closed device, with its keys and any pending writes, and no other file. It does not revoke it. */
export async function erase(folder: string): Promise<void> {
  const json = await new Promise<string>((done) => native.erase(1, resolve(folder), (_, json) => done(json)));
  unwrap(JSON.parse(json));
}

export const openHost: OpenHost = async (folder, opening, hear) => {
  const host = new NodeHost(hear);
  await host.open(resolve(folder), opening);
  return host;
};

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
    const listed = structuredClone(found.slice(end + 1));
    known = { listed, keys: listed.split("\0") };
    if (sql.length <= LONGEST_KNOWN_QUERY) knownColumns.set(sql, known);
  }
  const { keys } = known;
  return { columns: keys, keys, rows: JSON.parse(found.slice(0, end)), changes: 0, lastInsertRowid: null };
}

class NodeHost implements Host {
  readonly #notices: Notices;
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  readonly #syncs = new Set<Promise<unknown>>();
  #core!: Core;
  #requests = 0;
  #queries = 0;

  constructor(hear: (notice: Notice) => void) {
    this.#notices = new Notices(hear, globalThis.setImmediate);
  }

  async open(folder: string, opening: Opening): Promise<void> {
    await this.#ask((request) => {
      this.#core = new native.Core(request, folder, JSON.stringify(opening), this.#receive);
    });
  }

  run(command: Command): Promise<unknown> {
    return this.#ask((request) => this.#core.run(request, JSON.stringify(command)));
  }

  tryQuery<V>(sql: string, parameters: JsonValue[], decode: (found: JsonRows) => V): Promise<V> | undefined {
    // The command refuses what is no text, or has half a surrogate pair.
    if (typeof sql !== "string" || !sql.isWellFormed()) return undefined;
    const found = this.#core.tryQuery(sql, JSON.stringify(parameters));
    if (found === null) return undefined;
    const rows = decode(parseRows(sql, found));
    return ++this.#queries % QUERIES_BETWEEN_PAUSES === 0 ? setImmediate(rows) : Promise.resolve(rows);
  }

  async sync(timeoutMs: number | undefined): Promise<void> {
    await this.#askOnline((request) => this.#core.sync(request, timeoutMs));
  }

  log(query: object): Promise<unknown> {
    return this.#askOnline((request) => this.#core.log(request, JSON.stringify(query)));
  }

  async setOnline(online = true): Promise<void> {
    // Syncs are interrupted. An audit that is under way has a connection of its own, and goes on to its end.
    const underWay = online ? [] : [...this.#syncs];
    await this.#ask((request) => this.#core.setOnline(request, online));
    await Promise.allSettled(underWay);
  }

  async setOnScreen(onScreen: boolean): Promise<void> {
    await this.#ask((request) => this.#core.setOnScreen(request, onScreen));
  }

  async close(): Promise<void> {
    await this.setOnline(false);
    await this.#ask((request) => this.#core.close(request));
  }

  #askOnline(send: (request: number) => void): Promise<unknown> {
    const answer = this.#ask(send);
    this.#syncs.add(answer);
    return answer.finally(() => this.#syncs.delete(answer));
  }

  async #ask(send: (request: number) => void): Promise<unknown> {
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
