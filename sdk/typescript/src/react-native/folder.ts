/** Where a phone keeps a device, and the key that encrypts it. */

import { CirclestoreError } from "../error.js";
import type { Opening } from "../host.js";
import { NativeHost } from "../native-host.js";
import { library } from "./library.js";
import phone from "./specs/NativeCirclestorePhone.js";

/** An absolute path, such as one in an App Group, is the folder itself. */
export async function folderOf(name: string): Promise<string> {
  if (typeof name === "string" && name.startsWith("/")) return name;
  if (typeof name !== "string" || /^\.{0,2}$|\//.test(name)) {
    const advice = "use a word with no slash, or an absolute path";
    throw new CirclestoreError("BadArgument", `"${String(name)}" cannot name a device; ${advice}`);
  }
  return `${await named(phone.home())}/${name}`;
}

/** Adds a key unless the app has given one. Only a new device gets a new key, so a folder in the clear still opens. */
export async function withPlatformKey(folder: string, opening: Opening): Promise<Opening> {
  const enrols = opening.enrolment.how !== "open";
  await named(phone.excludeFromBackups(folder, enrols));
  const key = opening.key ?? (await named(phone.findKey(folder)));
  if (key) return { ...opening, key };
  if (!enrols || !(await holdsNoDevice(folder))) return opening;
  return { ...opening, key: await named(phone.makeKey(folder)) };
}

/** Any other failure is thrown, since a guess could leave a new device in the clear. */
async function holdsNoDevice(folder: string): Promise<boolean> {
  try {
    const host = await NativeHost.open(library, folder, { enrolment: { how: "open" } }, () => {});
    await host.close();
    return false;
  } catch (error) {
    const { name } = error as CirclestoreError;
    if (name !== "NoDevice" && name !== "NotJoined") throw error;
    return name === "NoDevice";
  }
}

function named<T>(call: Promise<T>): Promise<T> {
  return call.catch(({ code, message }: { code?: string; message: string }) => {
    throw new CirclestoreError(code === "BadArgument" ? code : "StorageFailed", message);
  });
}
