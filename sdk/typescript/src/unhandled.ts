/** Hearing from the platform which rejections nothing has handled. No promise can tell that of those that follow it. */

type Hook = (promise: unknown, reason?: unknown) => void;

/** Hermes has no event for them, but its `Promise` has two hooks. They come first among names that vary by version. */
const hooks = Promise as unknown as Record<string, Hook | null | undefined>;
const [ON_HANDLE, ON_REJECT] = Object.keys(Promise).filter((name) => /^_\w$/.test(name));

let overhearers: Set<(reason: unknown, promise: unknown) => void> | undefined;

/**
 * Node emits `unhandledRejection` in every mode. But a listener counts as handling it, which would keep the process
 * from ending, warning or getting its exit code. So this wraps `emit`, once, and leaves its answer as it is.
 */
function overhearNode(listener: (reason: unknown, promise: unknown) => void): () => void {
  if (!overhearers) {
    const emitter = process as unknown as { emit(...event: unknown[]): boolean };
    const emit = emitter.emit;
    overhearers = new Set();
    emitter.emit = function (...event) {
      if (event[0] === "unhandledRejection") overhearers?.forEach((it) => it(event[1], event[2]));
      return emit.apply(this, event);
    };
  }
  overhearers.add(listener);
  return () => overhearers?.delete(listener);
}

export class UnhandledRejections {
  /** Each reason, under its promise where the platform names that. */
  readonly #reasons = new Map<unknown, unknown>();
  readonly #unlisteners: (() => void)[] = [];

  /** Listens until `stop`, without changing what the platform does about them. */
  constructor() {
    const note = (reason: unknown, promise: unknown) => void this.#reasons.set(promise, reason);
    const forget = (promise: unknown) => void this.#reasons.delete(promise);
    if (globalThis.process?.versions?.node) {
      const on = (event: string, listener: (first: unknown, second: unknown) => void) => {
        process.on(event, listener);
        this.#unlisteners.push(() => process.off(event, listener));
      };
      on("rejectionHandled", forget);
      // With `--unhandled-rejections=strict`, this comes first.
      on("uncaughtExceptionMonitor", (reason) => note(reason, reason));
      this.#unlisteners.push(overhearNode(note));
    } else if (ON_HANDLE && ON_REJECT) {
      this.#hook(ON_HANDLE, forget);
      this.#hook(ON_REJECT, (promise, reason) => note(reason, promise));
    } else if ("addEventListener" in globalThis) {
      const on = (
        event: "unhandledrejection" | "rejectionhandled",
        listener: (it: PromiseRejectionEvent) => void,
      ) => {
        addEventListener(event, listener);
        this.#unlisteners.push(() => removeEventListener(event, listener));
      };
      on("unhandledrejection", (it) => note(it.reason, it.promise));
      on("rejectionhandled", (it) => forget(it.promise));
    }
  }

  #hook(name: string, listener: Hook | undefined): void {
    const earlier = hooks[name];
    const both: Hook = (promise, reason) => {
      listener?.(promise, reason);
      earlier?.(promise, reason);
    };
    hooks[name] = both;
    this.#unlisteners.push(() => {
      // A later hook may still call this one.
      listener = undefined;
      if (hooks[name] === both) hooks[name] = earlier;
    });
  }

  /** Whether it is one of them, or the cause of one, as when an ORM wraps its driver's errors. */
  include(error: unknown): boolean {
    const causes = new Set(this.#reasons.values());
    for (const it of causes) if (it instanceof Error) causes.add(it.cause);
    return causes.has(error);
  }

  stop(): void {
    for (const unlisten of this.#unlisteners) unlisten();
  }
}
