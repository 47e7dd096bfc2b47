/** A tab, as the owner knows it. */

import type { Request, ToTab } from "./messages.js";
import { callerLock } from "./names.js";

/** The tabs that have a device open, or are opening it. */
export async function openCallers(device: string): Promise<string[]> {
  const prefix = callerLock(device, "");
  const { held = [] } = await navigator.locks.query();
  return held.flatMap(({ name }) => (name?.startsWith(prefix) ? [name.slice(prefix.length)] : []));
}

export class Caller {
  /** Whether it has shown that it may use the device. */
  isAttached = false;
  isOnScreen = true;
  readonly challenge = crypto.randomUUID();
  readonly watches = new Set<string>();
  readonly #seen = new Set<number>();
  #oldest = 0;

  constructor(
    readonly id: string,
    readonly tell: (message: ToTab) => void,
  ) {}

  /** A request that was sent just as this owner began to listen comes twice. */
  isNew({ request, oldest }: Request): boolean {
    this.#oldest = Math.max(this.#oldest, oldest);
    for (const seen of this.#seen) if (seen < this.#oldest) this.#seen.delete(seen);
    if (request < this.#oldest || this.#seen.has(request)) return false;
    this.#seen.add(request);
    return true;
  }
}
