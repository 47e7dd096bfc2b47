/** Jobs on archives. The core takes one short step at a time, so the app's own calls get their turns in between. */

import { checkOptions } from "./options.js";
import type { Undone } from "./types.js";
import type { JsonRows } from "./values.js";

export interface Retired {
  /** How many rows have gone to archives. After a dry run, how many are due. */
  retired: number;
  /** How many stay until another user's device has checked their archive. */
  waiting: number;
}

export interface ArchiveOptions {
  /** Told how many rows have been handled, and of how many. */
  onProgress?: (done: number, total: number) => void;
}

export interface ArchiveQueryOptions extends ArchiveOptions {
  /** Only this audience's rows. */
  circle?: string;
  /** Only rows of this date or time, or later. */
  from?: string;
  /** Only rows of this date or time, or earlier. */
  to?: string;
}

interface Step {
  waits: boolean;
  ended: boolean;
  done: number;
  total: number;
  retired: Retired;
  rows: JsonRows;
  undone: Undone;
}

/** Takes all of a job's steps, and returns the last. */
export async function finishJob(
  core: { run: <V>(command: string, fields: object) => Promise<V>; sync: () => Promise<void> },
  fields: { call: string } & Record<string, unknown>,
  options: ArchiveOptions,
): Promise<Step> {
  checkOptions(fields.call, options);
  const { onProgress, ...rest } = options;
  // Other tabs' jobs share the core.
  const [job, request] = [Math.random().toString(36), { ...rest, ...fields }];
  let told = 0;
  try {
    for (;;) {
      const step = await core.run<Step>("stepArchiveJob", { job, request });
      if (step.done !== told) onProgress?.((told = step.done), step.total);
      if (step.ended) return step;
      if (step.waits) await core.sync();
    }
  } finally {
    await core.run("endArchiveJob", { job }).catch(() => {});
  }
}
