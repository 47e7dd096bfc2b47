/** A sign-in's steps come before there is a device, so each gets a worker of its own. */

import { CirclestoreError } from "../error.js";
import { unwrap } from "../host.js";
import type { TakeStep } from "../sign-in.js";
import type { Step } from "./messages.js";
import { startWorkerPatiently } from "./workers.js";

export const takeStep: TakeStep = async (step) => {
  const worker = await startWorkerPatiently().catch((error: unknown) => {
    throw new CirclestoreError("StorageFailed", `cannot start a worker (${error}); reload the page`);
  });
  try {
    const answer = await new Promise<string>((resolve) => {
      worker.onmessage = ({ data }: MessageEvent<string>) => resolve(data);
      worker.postMessage(JSON.stringify(step) satisfies Step);
    });
    return unwrap(JSON.parse(answer));
  } finally {
    worker.terminate();
  }
};
