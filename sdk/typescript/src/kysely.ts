/** A Kysely dialect over a device: `new Kysely<Tables>({ dialect: new CirclestoreDialect(device) })`. */

import {
  CompiledQuery,
  type DatabaseConnection,
  type Dialect,
  type Driver,
  type Kysely,
  type QueryResult,
  SqliteAdapter,
  SqliteIntrospector,
  SqliteQueryCompiler,
} from "kysely";

import type { Device, Parameter, Transaction } from "./api.js";
import { isolated } from "./listeners.js";

/** Each statement outside a transaction is one write. Destroying the Kysely instance leaves the device open. */
export class CirclestoreDialect implements Dialect {
  readonly #device: Device;
  readonly #onWrite: (id: string) => void;

  /** Kysely's results have no place for a write's outbox id, so `onWrite` is told each. */
  constructor(device: Device, options: { onWrite?: (id: string) => void } = {}) {
    this.#device = device;
    this.#onWrite = options.onWrite ?? (() => {});
  }

  createDriver(): Driver {
    return {
      init: async () => {},
      acquireConnection: async () => new Connection(this.#device, this.#onWrite),
      beginTransaction: (connection) => (connection as Connection).begin(),
      commitTransaction: (connection) => (connection as Connection).end(true),
      rollbackTransaction: (connection) => (connection as Connection).end(false),
      savepoint: onSavepoint("SAVEPOINT"),
      rollbackToSavepoint: onSavepoint("ROLLBACK TO"),
      releaseSavepoint: onSavepoint("RELEASE"),
      releaseConnection: async () => {},
      destroy: async () => {},
    };
  }

  createAdapter = () => new SqliteAdapter();
  createQueryCompiler = () => new SqliteQueryCompiler();
  createIntrospector = (kysely: Kysely<unknown>) => new SqliteIntrospector(kysely);
}

const ROLL_BACK = Symbol("roll back");

const onSavepoint = (verb: string) => async (connection: DatabaseConnection, name: string) => {
  await connection.executeQuery(CompiledQuery.raw(`${verb} "${name.replaceAll('"', '""')}"`));
};

class Connection implements DatabaseConnection {
  #open?: { transaction: Transaction; commit(): void; rollBack(): void; ended: Promise<void> };

  constructor(
    private readonly device: Device,
    private readonly onWrite: (id: string) => void,
  ) {}

  /** Kysely begins and ends in separate calls, so the device's callback waits in between. */
  begin(): Promise<void> {
    return new Promise((begun, failed) => {
      const work = (transaction: Transaction) =>
        new Promise<void>((commit, fail) => {
          this.#open = { transaction, commit, rollBack: () => fail(ROLL_BACK), ended };
          begun();
        });
      const ended: Promise<void> = this.device.transaction(work).then(({ write }) => this.#wrote(write));
      ended.catch(failed);
    });
  }

  async end(commit: boolean): Promise<void> {
    const open = this.#open;
    if (commit) open?.commit();
    else open?.rollBack();
    // After a failed commit, statements and further commits must fail too, until the rollback.
    await (commit ? open?.ended : open?.ended.catch(() => {}));
    this.#open = undefined;
  }

  async executeQuery<R>({ sql, parameters }: CompiledQuery): Promise<QueryResult<R>> {
    const result = await (this.#open?.transaction ?? this.device).execute<R>(sql, parameters as Parameter[]);
    if ("write" in result) this.#wrote(result.write as string | null);
    const insertId = result.lastInsertRowid === null ? undefined : BigInt(result.lastInsertRowid);
    return { rows: result.rows, numAffectedRows: BigInt(result.changes), insertId };
  }

  async *streamQuery<R>(query: CompiledQuery): AsyncIterableIterator<QueryResult<R>> {
    yield await this.executeQuery<R>(query);
  }

  #wrote(write: string | null): void {
    if (write) isolated(() => this.onWrite(write));
  }
}
