/** Moving a file's bytes to and from the core, a part at a time. The Rust side is `circlestore-bindings/src/files.rs`. */

import { CirclestoreError } from "./error.js";
import { checkOptions } from "./options.js";
import { fromBase64, toBase64 } from "./values.js";

/** A `File` from an input is a `Blob`, and a stream of Node's gives its bytes in parts. */
export type FileContent = Uint8Array | Blob | AsyncIterable<Uint8Array>;

export interface FileReadOptions {
  /** The first byte to read. */
  offset?: number;
  /** The most bytes to read. */
  length?: number;
  /** Ends the read. What has come stays on the device. */
  signal?: AbortSignal;
}

export interface FileStatus {
  /** Its reference. */
  file: string;
  size: number;
  /** `unshared`: a row that was written here names it, and that row's readers cannot fetch it. */
  state: "pending" | "saved" | "unshared";
  /** About how much of it relays have. */
  savedBytes: number;
  /** About how much of it this device has. */
  localBytes: number;
  pinned: boolean;
}

export type FileCall = <V>(call: string, fields?: object) => Promise<V>;

/** `FileDraft::PART_BYTES` in Rust. */
const PART_BYTES = 1 << 20;
const PAUSES_MS = { shortest: 2, longest: 100 };

export class FileTransfers {
  readonly #call: FileCall;
  readonly #sync: () => Promise<void>;
  /** All reads share one, since it can outlast them by a whole upload. */
  #syncing?: Promise<void>;

  constructor(call: FileCall, sync: () => Promise<void>) {
    this.#call = call;
    this.#sync = sync;
  }

  async put(content: FileContent): Promise<string> {
    const [size, pieces] = piecesOf(content);
    let draft: string | undefined;
    try {
      const part = new Uint8Array(PART_BYTES);
      let [offset, filled] = [0, 0];
      // Nothing may be awaited before this loop, since a stream that is flowing does not wait for its reader.
      for await (let piece of pieces) {
        if (!(piece instanceof Uint8Array)) throw notBytes();
        draft ??= await this.#call<string>("begin", { size });
        while (filled + piece.length > PART_BYTES) {
          part.set(piece.subarray(0, PART_BYTES - filled), filled);
          piece = piece.subarray(PART_BYTES - filled);
          await this.#call("writePart", { draft, offset, bytes: toBase64(part) });
          offset += PART_BYTES;
          filled = 0;
        }
        part.set(piece, filled);
        filled += piece.length;
      }
      draft ??= await this.#call<string>("begin", { size });
      return await this.#call("finish", { draft, offset, bytes: toBase64(part.subarray(0, filled)) });
    } catch (error) {
      if (draft) await this.#call("abandon", { draft }).catch(() => {});
      throw error;
    }
  }

  async get(
    file: string,
    onBytes: (bytes: Uint8Array, left: number) => unknown,
    options: FileReadOptions,
  ): Promise<void> {
    checkOptions("a file's read", options, ["offset", "length", "signal"]);
    let { offset = 0, length } = options;
    const reader = `${Date.now()} ${Math.random()}`;
    let pauseMs = PAUSES_MS.shortest;
    let syncing: Promise<void> | undefined;
    let failure: unknown;
    try {
      do {
        if (options.signal?.aborted) throw options.signal.reason;
        const failureBefore: unknown = failure;
        const part = await this.#call<{ bytes: string; left: number }>("read", {
          reader,
          file,
          offset,
          length,
        });
        const bytes = fromBase64(part.bytes);
        offset += bytes.length;
        length = part.left;
        if (bytes.length > 0) {
          await onBytes(bytes, length);
          pauseMs = PAUSES_MS.shortest;
          failure = undefined;
        } else if (length > 0) {
          // A sync can bring the bytes and then fail for another reason, so its failure counts only after one more look.
          if (failure && failure === failureBefore) throw failure;
          if (failure) continue;
          syncing ??= this.#sharedSync().catch((error) => void (failure = error));
          if (await endsWithin(syncing, pauseMs)) syncing = undefined;
          pauseMs = Math.min(pauseMs * 1.5, PAUSES_MS.longest);
        }
      } while (length > 0);
    } finally {
      await this.#call("endRead", { reader }).catch(() => {});
    }
  }

  async read(file: string, options: FileReadOptions): Promise<Uint8Array> {
    let whole: Uint8Array | undefined;
    const keep = (bytes: Uint8Array, left: number) => {
      whole ??= new Uint8Array(bytes.length + left);
      whole.set(bytes, whole.length - left - bytes.length);
    };
    await this.get(file, keep, options);
    return whole ?? new Uint8Array();
  }

  /** A sync ends once the bytes have come, and fails if no relay can be reached. */
  #sharedSync(): Promise<void> {
    return (this.#syncing ??= this.#sync().finally(() => (this.#syncing = undefined)));
  }
}

async function endsWithin(work: Promise<void>, pauseMs: number): Promise<boolean> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const paused = new Promise<boolean>((resolve) => (timer = setTimeout(() => resolve(false), pauseMs)));
  return Promise.race([work.then(() => true), paused]).finally(() => clearTimeout(timer));
}

/** Its size if that is known, and its bytes. */
function piecesOf(
  content: FileContent,
): [number, Iterable<Uint8Array | Promise<Uint8Array>> | AsyncIterable<Uint8Array>] {
  // The app may fill its buffer again before the first part is stored.
  if (content instanceof Uint8Array) return [content.length, [new Uint8Array(content)]];
  if (typeof Blob !== "undefined" && content instanceof Blob) return [content.size, slicesOf(content)];
  if (Symbol.asyncIterator in Object(content)) return [0, content as AsyncIterable<Uint8Array>];
  throw notBytes();
}

function* slicesOf(blob: Blob): Iterable<Promise<Uint8Array>> {
  for (let offset = 0; offset < blob.size; offset += PART_BYTES) {
    const slice = blob.slice(offset, offset + PART_BYTES);
    yield slice.arrayBuffer().then((buffer) => new Uint8Array(buffer));
  }
}

function notBytes(): CirclestoreError {
  return new CirclestoreError(
    "BadArgument",
    "a file's content must be a Uint8Array, a Blob, or a stream of bytes",
  );
}
