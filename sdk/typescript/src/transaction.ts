/** A transaction that stays open while the app's callback awaits its statements. */

import { CirclestoreError } from "./error.js";
import type { Command, Failure, Host } from "./host.js";
import { Turns } from "./turns.js";
import type { Arrays, Parameter, Result, Transaction, Written } from "./types.js";
import { decodeResult, encodeValue, type JsonRows } from "./values.js";

/** An open transaction holds up syncing and every other call, so one that does nothing for this long is ended. */
export const IDLE_TRANSACTION_MS = 5000;

const IDLE =
  `the transaction was idle for ${IDLE_TRANSACTION_MS / 1000} s and has been rolled back; ` +
  "inside it, await only its own statements, not the device or the network";

export const STRANDED: Failure = {
  name: "RolledBack",
  message: "this call waited behind a transaction that was rolled back as idle, and was not run",
};

/** The caller must have the host to itself until this settles. */
export async function transact<T>(
  host: Host,
  begin: Command,
  work: (transaction: Transaction) => Promise<T> | T,
  onIdle: () => void,
): Promise<Written & { value: T }> {
  await host.run(begin);
  const open = new OpenTransaction(host);
  open.idle.catch(onIdle);
  try {
    const value = await Promise.race([work(open), open.idle]);
    return { value, ...((await open.end("commit")) as Written) };
  } catch (error) {
    await open.end("rollback").catch(() => {});
    throw error;
  }
}

class OpenTransaction implements Transaction {
  readonly idle: Promise<never>;
  readonly #host: Host;
  readonly #turns = new Turns();
  #giveUp = () => {};
  #timer?: ReturnType<typeof setTimeout>;
  #hasEnded = false;

  constructor(host: Host) {
    this.#host = host;
    this.idle = new Promise((_, reject) => {
      this.#giveUp = () => reject(new CirclestoreError("RolledBack", IDLE));
    });
    this.#timer = setTimeout(this.#giveUp, IDLE_TRANSACTION_MS);
  }

  async execute<R>(sql: string, parameters: readonly Parameter[] = []): Promise<Result<R>> {
    if (this.#hasEnded)
      throw new CirclestoreError("RolledBack", "the transaction has ended; start a new one");
    const command = { command: "step", sql, parameters: parameters.map(encodeValue) };
    return decodeResult((await this.#turns.take(() => this.#step(command))) as JsonRows);
  }

  async query<R>(sql: string, parameters?: readonly Parameter[]): Promise<R[]> {
    return (await this.execute<R>(sql, parameters)).rows;
  }

  async queryArrays(sql: string, parameters?: readonly Parameter[]): Promise<Arrays> {
    const { columns, arrays } = await this.execute(sql, parameters);
    return { columns, rows: arrays };
  }

  end(command: "commit" | "rollback"): Promise<unknown> {
    this.#hasEnded = true;
    return this.#turns.take(() => {
      clearTimeout(this.#timer);
      return this.#host.run({ command });
    });
  }

  async #step(command: Command): Promise<unknown> {
    clearTimeout(this.#timer);
    try {
      return await this.#host.run(command);
    } finally {
      this.#timer = setTimeout(this.#giveUp, IDLE_TRANSACTION_MS);
    }
  }
}
