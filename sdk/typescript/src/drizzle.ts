/** A Drizzle driver over a device: `const db = drizzle(device, { schema })`. */

import type { DrizzleConfig } from "drizzle-orm";
import { drizzle as overCallbacks, type SqliteRemoteDatabase } from "drizzle-orm/sqlite-proxy";

import type { Device, Parameter, Result, Transaction } from "./api.js";
import { isolated } from "./listeners.js";

export interface CirclestoreConfig<Schema extends Record<string, unknown>> extends DrizzleConfig<Schema> {
  /** Drizzle's results have no place for a write's outbox id, so this is told each. */
  onWrite?: (id: string) => void;
}

interface Statement {
  sql: string;
  params: unknown[];
  method: "run" | "all" | "values" | "get";
}

/** Drizzle sends these around a transaction's callback. There the device has begun it, and will end it. */
const BEGINS_OR_ENDS = /^(begin( \w+)?|commit|rollback)$/;

/**
 * Each statement, each `db.transaction()` and each `db.batch()` is one write. A statement that returns no rows
 * resolves to `{ changes, lastInsertRowid }`.
 */
export function drizzle<Schema extends Record<string, unknown> = Record<string, never>>(
  device: Device,
  { onWrite, ...config }: CirclestoreConfig<Schema> = {},
): SqliteRemoteDatabase<Schema> {
  const wrote = (write: unknown) => typeof write === "string" && isolated(() => onWrite?.(write));

  const run = async (on: Device | Transaction, { sql, params, method }: Statement) => {
    const done = await on.execute(sql, params as Parameter[]);
    if ("write" in done) wrote(done.write);
    // Drizzle takes a row's values by their order, so the columns of a join may share a name.
    const arrays = done.arrays.map((row) => row.map(toDrizzle));
    arrays.forEach((row) => resultOfRow.set(row, done));
    const rows = (method === "get" ? arrays[0] : arrays) as unknown[];
    return { rows, changes: done.changes, lastInsertRowid: done.lastInsertRowid };
  };

  const inOneWrite = async <T>(work: (transaction: Transaction) => Promise<T>) => {
    const { value, write } = await device.transaction(work);
    wrote(write);
    return value;
  };

  const runBatch = (statements: Statement[]) =>
    inOneWrite(async (transaction) => {
      const results = [];
      for (const statement of statements) results.push(await run(transaction, statement));
      return results;
    });

  const db = overCallbacks((sql, params, method) => run(device, { sql, params, method }), runBatch, config);

  giveObjectsForRawQueries(db);

  // One callback cannot tell a transaction's statements from other tasks', so each transaction gets its own.
  db.transaction = (work) =>
    inOneWrite((transaction) => {
      let isInCallback = false;
      const inside = overCallbacks(
        async (sql, params, method) =>
          !isInCallback && BEGINS_OR_ENDS.test(sql)
            ? { rows: [] }
            : run(transaction, { sql, params, method }),
        config,
      );
      giveObjectsForRawQueries(inside);
      return inside.transaction(async (given) => {
        isInCallback = true;
        try {
          return await work(given);
        } finally {
          isInCallback = false;
        }
      });
    });
  return db;
}

const resultOfRow = new WeakMap<unknown[], Result<object>>();

/** What `db.all` and `db.get` call. Nested transactions share it. */
interface Session {
  all(query: unknown): Promise<unknown[][]>;
  get(query: unknown): Promise<unknown[] | undefined>;
  extractRawAllValueFromBatchResult(result: { rows: unknown[][] }): unknown;
  extractRawGetValueFromBatchResult(result: { rows: unknown[] | undefined }): unknown;
}

/** Drizzle cannot name the values of a raw query's rows, and does not tell its callback that a query is raw. */
function giveObjectsForRawQueries(db: object): void {
  const toObject = (row: unknown[] | undefined) => {
    const columns = row && resultOfRow.get(row)?.columns;
    return columns ? Object.fromEntries(columns.map((name, at) => [name, row[at]])) : row;
  };
  const { session } = db as { session: Session };
  const { all, get } = session;
  Object.assign(session, {
    all: async (query: unknown) => (await all.call(session, query)).map(toObject),
    get: async (query: unknown) => toObject(await get.call(session, query)),
  });
  session.extractRawAllValueFromBatchResult = ({ rows }) => rows.map(toObject);
  session.extractRawGetValueFromBatchResult = ({ rows }) => toObject(rows);
}

/** Drizzle's blob columns expect Node's `Buffer` where there is one. */
function toDrizzle(value: unknown): unknown {
  const isBlob = value instanceof Uint8Array && typeof Buffer === "function";
  return isBlob ? Buffer.from(value.buffer, value.byteOffset, value.length) : value;
}
