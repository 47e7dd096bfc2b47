/** One of the worker's WebSockets. It keeps what arrives until the core is free to take it. */

import type { ErrorName } from "../error.js";

/** One batch holds the database for as long as it takes to fold this much. */
const BATCH_BYTES = 256 << 10;

const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;

export interface Ending {
  error: ErrorName;
  url: string;
}

export class Socket {
  readonly #allowPlain: boolean;
  readonly #onNews: () => void;
  #socket?: WebSocket;
  #arrived: Uint8Array[] = [];
  #ending?: Ending;

  constructor(allowPlain: boolean, onNews: () => void) {
    this.#allowPlain = allowPlain;
    this.#onNews = onNews;
  }

  get hasNews(): boolean {
    return this.#arrived.length > 0 || this.#ending !== undefined;
  }

  dial(url: string): void {
    const refusal = this.refusal(url);
    if (refusal) return this.#end(refusal, url);
    try {
      this.#socket = new WebSocket(url);
    } catch (error) {
      return this.#end(
        (error as DOMException).name === "SecurityError" ? "InsecureRelay" : "BadRelayUrl",
        url,
      );
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onclose = () => this.#end("RelayUnreachable", url);
    this.#socket.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer)) return;
      this.#arrived.push(new Uint8Array(data));
      this.#onNews();
    };
  }

  /** The relay speaks first, so the socket is open or has ended. */
  send(message: Uint8Array<ArrayBuffer>): void {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(message);
  }

  hangUp(): void {
    if (this.#socket) {
      this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    this.#socket = this.#ending = undefined;
    this.#arrived = [];
  }

  takeBatch(): Uint8Array[] {
    let [count, bytes] = [0, 0];
    while (count < this.#arrived.length && bytes < BATCH_BYTES) bytes += this.#arrived[count++]!.length;
    return this.#arrived.splice(0, count);
  }

  /** A relay's last messages say why it hung up, so the ending comes after them. */
  takeEnding(): Ending | undefined {
    const ending = this.#arrived.length === 0 ? this.#ending : undefined;
    if (ending) this.#ending = undefined;
    return ending;
  }

  /** Why it would not dial this URL. */
  refusal(text: string): ErrorName | undefined {
    let url: URL;
    try {
      // Safari 16 has no `URL.canParse`.
      url = new URL(text);
    } catch {
      return "BadRelayUrl";
    }
    if (url.protocol === "wss:") return undefined;
    if (url.protocol !== "ws:") return "BadRelayUrl";
    return this.#allowPlain || LOOPBACK.test(url.hostname) ? undefined : "InsecureRelay";
  }

  #end(error: ErrorName, url: string): void {
    // The app named the relay without the request for directions.
    this.#ending = { error, url: url.replace(/\/?[?&]wire=\d+&store=.*$/, "") };
    this.#onNews();
  }
}
