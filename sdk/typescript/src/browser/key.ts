/**
 * The key that a browser keeps for a device whose app gives none.
 *
 * SQLite needs the key's bytes, so they are stored encrypted under a WebCrypto key that no script can export. How
 * well that key is guarded on disk is up to the browser.
 */

const DATABASE = "circlestore-keys";
const KEYS = "keys";

interface Wrapped {
  wrapper: CryptoKey;
  iv: Uint8Array<ArrayBuffer>;
  sealed: ArrayBuffer;
}

/** It stays open, since the key is looked for before every commit. */
let connection: Promise<IDBDatabase> | undefined;

/** Tells the stored key from any other, without decrypting it. */
export async function keyStamp(name: string): Promise<string | undefined> {
  const wrapped: Wrapped | undefined = await withKeys("readonly", (keys) => keys.get(name));
  return wrapped?.iv.join();
}

export async function storedKey(name: string): Promise<Uint8Array | undefined> {
  const wrapped: Wrapped | undefined = await withKeys("readonly", (keys) => keys.get(name));
  if (!wrapped) return undefined;
  const { wrapper, iv, sealed } = wrapped;
  return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, wrapper, sealed));
}

/** The key is on disk before anything is encrypted with it, and never replaces another. */
export async function makeKey(name: string): Promise<Uint8Array> {
  const [key, iv] = [crypto.getRandomValues(new Uint8Array(32)), crypto.getRandomValues(new Uint8Array(12))];
  const wrapper = await crypto.subtle.generateKey({ name: "AES-GCM", length: 256 }, false, [
    "encrypt",
    "decrypt",
  ]);
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, wrapper, key);
  await withKeys("readwrite", (keys) => keys.add({ wrapper, iv, sealed } satisfies Wrapped, name));
  return key;
}

export function forgetKey(name: string): Promise<void> {
  return withKeys("readwrite", (keys) => keys.delete(name));
}

async function withKeys<T>(
  mode: IDBTransactionMode,
  ask: (keys: IDBObjectStore) => IDBRequest<T>,
): Promise<T> {
  const database = await (connection ??= connect());
  return new Promise<T>((resolve, reject) => {
    const transaction = database.transaction(KEYS, mode, { durability: "strict" });
    const request = ask(transaction.objectStore(KEYS));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  }).catch((error) => {
    disconnect(database);
    throw error;
  });
}

function connect(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(KEYS);
    opening.onsuccess = () => {
      const database = opening.result;
      // An open connection would hold up a script that deletes the database.
      database.onversionchange = database.onclose = () => disconnect(database);
      resolve(database);
    };
    opening.onerror = () => {
      connection = undefined;
      reject(opening.error);
    };
  });
}

function disconnect(database: IDBDatabase): void {
  database.close();
  connection = undefined;
}
