/** A transaction that stays open while the app's callback awaits its statements. */

import { CirclestoreError } from "./error.js";
import type { Command, Failure, Host } from "./host.js";
import { Turns } from "./turns.js";
import type { Arrays, Parameter, Result, Transaction, Written } from "./types.js";
import { UnhandledRejections } from "./unhandled.js";
import { decodeResult, encodeValue, type JsonRows } from "./values.js";

/** An open transaction holds up syncing and every other call, so one that does nothing for this long is ended. */
export const IDLE_TRANSACTION_MS = 5000;

const IDLE =
  `the transaction was idle for ${IDLE_TRANSACTION_MS / 1000} s and has been rolled back; ` +
  "inside it, await only its own statements, not the device or the network";

const ENDED = "the transaction has ended; its callback must await each of its statements";

/** By then, whatever awaited a promise that has settled has gone on. */
const nextTask = () => new Promise((resolve) => setTimeout(resolve));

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
    await open.finishStatements();
    return { value, ...((await open.end("commit")) as Written) };
  } catch (error) {
    await open.end("rollback").catch(() => {});
    throw error;
  }
}

/** A statement's promise, which knows whether the app has asked for its result. */
class Outcome<V> extends Promise<V> {
  isAwaited = false;

  override then<A = V, B = never>(
    onValue?: ((value: V) => A | PromiseLike<A>) | null,
    onError?: ((error: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    this.isAwaited = true;
    return super.then(onValue, onError);
  }
}

class OpenTransaction implements Transaction {
  readonly idle: Promise<never>;
  readonly #host: Host;
  readonly #turns = new Turns();
  #giveUp = () => {};
  #timer?: ReturnType<typeof setTimeout>;
  #hasEnded = false;
  /** The first error of a statement that the callback did not wait for, and so cannot have handled. */
  #lateError?: unknown;
  /** The errors of the statements that have failed. */
  readonly #failed = new Map<Outcome<unknown>, unknown>();
  /** Those since the first failure. A statement may be awaited only by a function that nothing awaits. */
  #unhandled?: UnhandledRejections;
  #isClosed = false;

  constructor(host: Host) {
    this.#host = host;
    this.idle = new Promise((_, reject) => {
      this.#giveUp = () => reject(new CirclestoreError("RolledBack", IDLE));
    });
    this.#timer = setTimeout(this.#giveUp, IDLE_TRANSACTION_MS);
  }

  execute<R>(sql: string, parameters?: readonly Parameter[]): Promise<Result<R>> {
    return this.#followed(this.#execute<R>(sql, parameters));
  }

  #followed<V>(running: Promise<V>): Promise<V> {
    const outcome: Outcome<V> = new Outcome((resolve, reject) =>
      running.then(resolve, (error) => {
        this.#failed.set(outcome, error);
        if (!this.#isClosed) this.#unhandled ??= new UnhandledRejections();
        reject(error);
      }),
    );
    return outcome;
  }

  async #execute<R>(sql: string, parameters: readonly Parameter[] = []): Promise<Result<R>> {
    try {
      if (this.#hasEnded) throw new CirclestoreError("RolledBack", ENDED);
      return decodeResult((await this.#turns.take(this.#stepFor(sql, parameters))) as JsonRows);
    } catch (error) {
      if (this.#hasEnded) this.#lateError ??= error;
      throw error;
    }
  }

  /**
   * Code for a synchronous driver awaits nothing, so its callback returns before its statements have run. This
   * throws if one of them fails, or leads to another, since a commit would then keep only part of the work.
   */
  async finishStatements(): Promise<void> {
    this.#hasEnded = true;
    if (!this.#turns.isIdle) await this.#turns.take(nextTask);
    // A browser queues its report only once this task is over, so the first timer could come before it.
    if (this.#unhandled) await nextTask().then(nextTask);
    for (const [outcome, error] of this.#failed) {
      if (!outcome.isAwaited || this.#unhandled?.include(error)) throw error;
    }
    if (this.#lateError) throw this.#lateError;
  }

  query<R>(sql: string, parameters?: readonly Parameter[]): Promise<R[]> {
    return this.#followed(this.#execute<R>(sql, parameters).then(({ rows }) => rows));
  }

  queryArrays(sql: string, parameters?: readonly Parameter[]): Promise<Arrays> {
    return this.#followed(
      this.#execute(sql, parameters).then(({ columns, arrays }) => ({ columns, rows: arrays })),
    );
  }

  end(command: "commit" | "rollback"): Promise<unknown> {
    this.#hasEnded = true;
    this.#isClosed = true;
    this.#unhandled?.stop();
    return this.#turns.take(() => {
      clearTimeout(this.#timer);
      return this.#host.run({ command });
    });
  }

  #stepFor(sql: string, parameters: readonly Parameter[]): () => Promise<unknown> {
    try {
      const command = { command: "step", sql, parameters: parameters.map(encodeValue) };
      return () => this.#step(command);
    } catch (error) {
      // Like any other failure, it comes after a callback that does not wait has returned.
      return () => nextTask().then(() => Promise.reject(error));
    }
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
