/** The worker's entry point: it opens the device, and hands it to an `Owner`. */

import type { Answer, Failure, Opening } from "../host.js";
import { toBase64 } from "../values.js";
import init, { Core, takeSignInStep } from "./core/circlestore_wasm.js";
import { makeKey, storedKey } from "./key.js";
import { type Compiled, NOTHING, type Start, type Step, type ToCompile, type ToTab } from "./messages.js";
import { directoryOf } from "./names.js";
import { Owner } from "./owner.js";
import { presenceCheck } from "./presence.js";

/** The last owner's lock can come free a moment before its files do. */
const HAND_OVER_MS = 10_000;

const tellOwnTab = (message: ToTab) => postMessage(message);

onmessage = async ({ data }: MessageEvent<ToCompile>) => {
  try {
    const core = typeof data === "string" ? await compile(data) : data;
    onmessage = ({ data: start }: MessageEvent<Start | Step>) =>
      typeof start === "string" ? takeStep(start, core) : open(start, core);
    postMessage({ core } satisfies Compiled);
  } catch (error) {
    postMessage({ error: String(error) } satisfies Compiled);
  }
};

async function compile(url: string): Promise<WebAssembly.Module> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`${url} gave status ${response.status}`);
  return response.headers.get("content-type") === "application/wasm"
    ? WebAssembly.compileStreaming(response)
    : WebAssembly.compile(await response.arrayBuffer());
}

async function takeStep(step: Step, compiled: WebAssembly.Module): Promise<void> {
  try {
    await init({ module_or_path: compiled });
    postMessage(takeSignInStep(step));
  } catch (error) {
    postMessage(refusal(failureOf(error)));
  }
}

async function open(start: Start, compiled: WebAssembly.Module): Promise<void> {
  try {
    const owner = new Owner(start, tellOwnTab);
    const [key] = await Promise.all([keyFor(start), init({ module_or_path: compiled })]);
    const core = await openCore(start.name, { ...start.opening, key }, owner);
    owner.begin(core, await presenceCheck(start.name, !start.opening.key));
    onmessage = ({ data }) => owner.receive(data);
    tellOwnTab({ opened: NOTHING });
  } catch (error) {
    tellOwnTab({ opened: JSON.stringify({ failure: failureOf(error) }) });
  }
}

async function keyFor({ name, opening, knownKey }: Start): Promise<string> {
  const root = await navigator.storage.getDirectory();
  const exists = await root.getDirectoryHandle(directoryOf(name)).then(Boolean, (error: DOMException) => {
    if (error.name !== "NotFoundError") throw error;
  });
  if (!exists && opening.enrolment.how === "open") {
    throw refusal({
      name: "NoDevice",
      message: `this browser has no device called ${name}; create or join one`,
    });
  }
  if (opening.key) return opening.key;
  const key = (await storedKey(name)) ?? knownKey;
  if (!key && exists)
    throw refusal({
      name: "WrongKey",
      message: `this browser has no key for the device ${name}; give the app's, or if the key was cleared, erase the device and join again`,
    });
  return toBase64(key ?? (await makeKey(name)));
}

async function openCore(name: string, opening: Opening, owner: Owner): Promise<Core> {
  const deadline = performance.now() + HAND_OVER_MS;
  for (;;) {
    try {
      return await Core.open(directoryOf(name), JSON.stringify(opening), owner.surroundings);
    } catch (error) {
      if (failureOf(error).name !== "Busy" || performance.now() > deadline) throw error;
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  }
}

/** In the form in which the core throws. */
function refusal(failure: Failure): string {
  return JSON.stringify({ failure } satisfies Answer);
}

function failureOf(error: unknown): Failure {
  if (typeof error === "string") return JSON.parse(error).failure;
  return { name: "StorageFailed", message: `cannot open the device (${error}); reload the page` };
}
