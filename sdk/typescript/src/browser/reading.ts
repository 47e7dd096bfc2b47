/** One audit under way in the worker, with a socket of its own. */

import type { Audit } from "./core/circlestore_wasm.js";
import { Socket } from "./socket.js";

/** A relay that completes no message for this long is given up. */
const SILENCE_MS = 10_000;

export class Reading {
  readonly #audit: Audit;
  readonly #socket: Socket;
  readonly #onNews: () => void;
  readonly #reply: (answer: string) => void;
  #heardAt = performance.now();
  #timer?: ReturnType<typeof setTimeout>;

  constructor(audit: Audit, allowPlain: boolean, onNews: () => void, reply: (answer: string) => void) {
    [this.#audit, this.#onNews, this.#reply] = [audit, onNews, reply];
    this.#socket = new Socket(allowPlain, onNews);
  }

  /** Does what is due, and returns whether it has answered. The core must be free. */
  step(): boolean {
    for (const message of this.#socket.takeBatch()) {
      const request = this.#audit.received(message);
      if (request) this.#socket.send(request as Uint8Array<ArrayBuffer>);
      this.#heardAt = performance.now();
    }
    if (this.#socket.takeEnding() || performance.now() - this.#heardAt >= SILENCE_MS)
      this.#audit.giveUpRelay();
    const url = this.#audit.nextRelay();
    if (url !== undefined) {
      this.#socket.hangUp();
      this.#socket.dial(url);
      this.#heardAt = performance.now();
    }
    const answer = this.#audit.answer();
    if (answer !== undefined) {
      this.end();
      this.#reply(answer);
      return true;
    }
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.#onNews, this.#socket.hasNews ? 0 : SILENCE_MS);
    return false;
  }

  end(): void {
    clearTimeout(this.#timer);
    this.#socket.hangUp();
    this.#audit.free();
  }
}
