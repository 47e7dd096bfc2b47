/** Everyone who is waiting to hear from a device: subscribers and live queries. */

import type { CirclestoreError } from "./error.js";
import { type Command, type Notice, toError } from "./host.js";
import { standingAfter, UNSYNCED } from "./overview.js";
import type { DeviceEvent, Unsubscribe } from "./types.js";
import type { JsonRows } from "./values.js";

export interface Watch {
  command: Command;
  onRows(rows: JsonRows): void;
  onError(error: CirclestoreError): void;
}

export class Listeners {
  standing = UNSYNCED;
  /** The id that the device has taken since it was opened, if it has. */
  newId?: string;
  readonly watches = new Map<string, Watch>();
  /** Each waits for an outbox item, and is called when items may have moved on with no event. */
  readonly waiters = new Set<() => void>();
  onHandOver = () => {};
  readonly #subscribers = new Set<(event: DeviceEvent) => void>();

  subscribe(listener: (event: DeviceEvent) => void): Unsubscribe {
    const own = (event: DeviceEvent) => listener(event);
    this.#subscribers.add(own);
    return () => void this.#subscribers.delete(own);
  }

  hear(notice: Notice): void {
    switch (notice.type) {
      case "rows":
        return isolated(() => this.watches.get(notice.watch)?.onRows(notice.rows));
      case "watchFailed":
        return isolated(() => this.watches.get(notice.watch)?.onError(toError(notice.failure)));
      case "committedElsewhere":
        return this.wakeWaiters();
      case "handedOver":
        this.wakeWaiters();
        return this.onHandOver();
      case "ended":
        this.wakeWaiters();
        return this.watches.forEach((watch) => isolated(() => watch.onError(toError(notice.failure))));
      case "copied":
        this.newId = notice.device;
        return this.#tell(notice);
      case "trouble":
        return this.#tell({ type: "trouble", error: toError(notice.failure) });
      case "connection":
        if (notice.state === this.standing.connection && !notice.failure) return;
        return this.#tell({
          type: "connection",
          state: notice.state,
          error: notice.failure && toError(notice.failure),
        });
      default:
        return this.#tell(notice);
    }
  }

  wakeWaiters(): void {
    this.waiters.forEach((wake) => wake());
  }

  #tell(event: DeviceEvent): void {
    this.standing = standingAfter(this.standing, event);
    for (const listener of [...this.#subscribers]) isolated(() => listener(event));
  }
}

/** A listener's exception is reported as uncaught, and keeps nothing from the other listeners. */
export function isolated(call: () => void): void {
  try {
    call();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
