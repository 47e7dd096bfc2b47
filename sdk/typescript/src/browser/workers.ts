/** Starts workers. Once a page has started one, it needs no network for the next. */

import { coreUrl } from "./core/url.js";
import type { Compiled, ToCompile } from "./messages.js";
import { WORKER_SOURCE } from "./worker-source.js";

/** A browser gives up its downloads when the network changes, as a phone's often does. */
const PAUSES_BEFORE_TRYING_AGAIN_MS = [100, 500, 2000];

let core: WebAssembly.Module | undefined;
let sourceUrl: string | undefined;

/** A content security policy may allow no other. */
const fromFile = () => new Worker(new URL("./worker.js", import.meta.url), { type: "module" });

/** This one also starts offline, and where the scripts are on another origin. */
function fromMemory(): Worker {
  sourceUrl ??= URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  return new Worker(sourceUrl, { type: "module" });
}

/** A worker that has compiled the core, and waits to be told what to open. */
export function startWorker(): Promise<Worker> {
  return prepare(fromFile).catch(() => prepare(fromMemory));
}

export async function startWorkerPatiently(): Promise<Worker> {
  for (const pause of PAUSES_BEFORE_TRYING_AGAIN_MS) {
    try {
      return await startWorker();
    } catch {
      await new Promise((resolve) => setTimeout(resolve, pause));
    }
  }
  return startWorker();
}

async function prepare(construct: () => Worker): Promise<Worker> {
  const wanted: ToCompile = core ?? (await coreUrl());
  const worker = construct();
  try {
    core = await new Promise<WebAssembly.Module>((resolve, reject) => {
      worker.onmessage = ({ data }: MessageEvent<Compiled>) =>
        "core" in data ? resolve(data.core) : reject(data.error);
      worker.onerror = ({ message }) => reject(message ?? "it did not load");
      worker.postMessage(wanted);
    });
    return worker;
  } catch (error) {
    worker.terminate();
    throw error;
  }
}
