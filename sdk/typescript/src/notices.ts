/**
 * Passes the core's notices on, but only the newest of a live query's results that have queued up.
 *
 * An app that draws more slowly than rows change would otherwise fall further behind for ever.
 */

import type { Notice } from "./host.js";

/** A result that is skipped is never parsed. */
const RESULT = /^\{"type":"(?:rows|watchFailed)","watch":"([^"]*)"/;

export class Notices {
  readonly #results = new Map<string, string>();
  readonly #hear: (notice: Notice) => void;
  readonly #afterQueuedMessages: (work: () => void) => void;

  constructor(hear: (notice: Notice) => void, afterQueuedMessages: (work: () => void) => void) {
    [this.#hear, this.#afterQueuedMessages] = [hear, afterQueuedMessages];
  }

  receive(json: string): void {
    const watch = RESULT.exec(json)?.[1];
    if (watch === undefined) return this.#hear(JSON.parse(json));
    if (this.#results.size === 0) this.#afterQueuedMessages(() => this.flush());
    this.#results.set(watch, json);
  }

  /** Call it before passing on an answer, which must not overtake the rows that its command changed. */
  flush(): void {
    for (const [watch, json] of this.#results) {
      this.#results.delete(watch);
      this.#hear(JSON.parse(json));
    }
  }
}
