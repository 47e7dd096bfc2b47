/**
 * A broadcast channel between the tabs of one device.
 *
 * Any script of the origin can listen to it, and post to it. So if the app has given a key, each message is encrypted
 * and authenticated with a key that derives from that one and from the channel's name.
 */

import { fromBase64 } from "../values.js";

/** A message for a device that has a key. The owner needs `caller` to tell a tab that its key is wrong. */
interface Sealed {
  caller?: string;
  iv: Uint8Array<ArrayBuffer>;
  sealed: ArrayBuffer;
}

const encoder = new TextEncoder();

export class Channel<Message extends object> {
  readonly #channel: BroadcastChannel;
  readonly #key?: Promise<CryptoKey>;
  /** WebCrypto is asynchronous, and messages must keep their order. */
  #last: Promise<unknown> = Promise.resolve();

  /** `key` is the app's, in Base64. */
  constructor(name: string, key: string | undefined) {
    this.#channel = new BroadcastChannel(name);
    if (key !== undefined) this.#key = deriveKey(key, name);
    // The core refuses a key that cannot be used, by name.
    this.#key?.catch(() => {});
  }

  post(message: Message): void {
    const key = this.#key;
    if (!key) return this.#channel.postMessage(message);
    const seal = async () => {
      const iv = crypto.getRandomValues(new Uint8Array(12));
      const plain = encoder.encode(JSON.stringify(message));
      const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await key, plain);
      this.#channel.postMessage({ caller: (message as Partial<Sealed>).caller, iv, sealed } satisfies Sealed);
    };
    // It fails if the channel has been closed meanwhile.
    this.#last = this.#last.then(seal).catch(() => {});
  }

  /** `onForeign` gets what was posted with another key, or with none. Nothing in that can be trusted. */
  listen(onMessage: (message: Message) => void, onForeign: (data: { caller?: string }) => void): void {
    const key = this.#key;
    this.#channel.onmessage = ({ data }) => {
      if (!key) return data.sealed ? onForeign(data) : onMessage(data);
      const open = async () => {
        const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv: data.iv }, await key, data.sealed);
        return JSON.parse(new TextDecoder().decode(plain));
      };
      this.#last = this.#last
        .then(open)
        .then(onMessage, () => onForeign(data))
        .catch(reportError);
    };
  }

  close(): void {
    this.#channel.close();
  }
}

async function deriveKey(appKey: string, channel: string): Promise<CryptoKey> {
  const secret = await crypto.subtle.importKey("raw", new Uint8Array(fromBase64(appKey)), "HKDF", false, [
    "deriveKey",
  ]);
  const how = { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info: encoder.encode(channel) };
  return crypto.subtle.deriveKey(how, secret, { name: "AES-GCM", length: 256 }, false, [
    "encrypt",
    "decrypt",
  ]);
}
