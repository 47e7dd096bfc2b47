/**
 * A tab's way to the one worker that has the database.
 *
 * Every tab queues for the owner's lock, and the one that holds it runs the worker. The others reach that worker over
 * a broadcast channel. When the owner goes or freezes, the browser hands the lock on; the next worker announces
 * itself, and each tab repeats what was not answered. Receipts in the database keep a write from applying twice.
 */

import { CirclestoreError } from "../error.js";
import {
  type Answer,
  CLOSED,
  type Command,
  type Failure,
  type Host,
  type Notice,
  type OpenHost,
  type Opening,
  toError,
  unwrap,
} from "../host.js";
import { Notices } from "../notices.js";
import { Channel } from "./channel.js";
import { storedKey } from "./key.js";
import type { Call, Request, Start, ToTab } from "./messages.js";
import { callerLock, ownerChannel, ownerLock, requestChannel } from "./names.js";
import { startWorker, startWorkerPatiently } from "./workers.js";

/** How long a tab that can use another's worker waits for the download of its own. */
const PREPARING_MS = 5000;

const REPLACED: Failure = {
  name: "NoDevice",
  message: "the device that this tab had open is gone, and another has its name; open it again",
};

export const openHost: OpenHost = async (name, opening, hear) => {
  if (!globalThis.navigator?.locks || !navigator.storage?.getDirectory) {
    throw new CirclestoreError("StorageFailed", "this page has no private file system; serve it over HTTPS");
  }
  const tab = new Tab(name, opening, hear);
  await tab.attach();
  tab.isEvictable = !(await navigator.storage.persisted?.().catch(() => false));
  // Without this a browser may evict the device with its pending writes. One that asks its user is not waited for.
  void navigator.storage.persist?.().then(
    (isGranted) => (tab.isEvictable = !isGranted),
    () => {},
  );
  return tab;
};

/** A timer would be throttled in a hidden tab. */
function afterQueuedMessages(work: () => void): void {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => (port1.close(), work());
  port2.postMessage(null);
}

class Tab implements Host {
  isEvictable = true;
  readonly #caller = crypto.randomUUID();
  readonly #name: string;
  readonly #hear: (notice: Notice) => void;
  readonly #requests: Channel<Request>;
  readonly #listening: { close(): void }[];
  readonly #unanswered = new Map<number, { call: Call; settle(answer: Answer): void }>();
  readonly #notices: Notices;
  readonly #life = new AbortController();
  readonly #locks = new Map<string, Promise<unknown>>();
  /** Aborting it ends the tab's worker, and gives up the owner's lock or the place in its queue. */
  #candidacy?: AbortController;
  #hasOwnersLock = false;
  #opening: Opening;
  #online?: boolean;
  #onScreen = true;
  #worker?: Worker;
  #isOwner = false;
  #isAttached = false;
  #challenge?: string;
  #device?: string;
  #counters?: string;
  #knownKey?: Uint8Array;
  #count = 0;
  #failure?: Failure;

  constructor(name: string, opening: Opening, hear: (notice: Notice) => void) {
    [this.#name, this.#opening, this.#hear] = [name, opening, hear];
    this.#notices = new Notices(hear, afterQueuedMessages);
    this.#requests = new Channel(requestChannel(name), opening.key);
    const replies = new Channel<ToTab>(callerLock(name, this.#caller), opening.key);
    const owners = new BroadcastChannel(ownerChannel(name));
    replies.listen(
      (message) => this.#receive(message),
      () => this.#noteWrongKey(),
    );
    owners.onmessage = () => this.#hasOwnersLock || this.#meetOwner();
    this.#listening = [replies, owners];
  }

  async attach(): Promise<void> {
    try {
      const { signal } = this.#life;
      await new Promise<void>((held) => this.#hold(callerLock(this.#name, this.#caller), signal, held));
      globalThis.document?.addEventListener("freeze", () => this.#freeze(), { signal });
      globalThis.document?.addEventListener("resume", () => void this.#standForOwner(), { signal });
      const [attached, prepared] = [this.#askToAttach(), this.#standForOwner()];
      await attached;
      this.#isAttached = true;
      this.#opening = { ...this.#opening, enrolment: { how: "open" } };
      if (!this.#opening.key) this.#knownKey = await storedKey(this.#name).catch(() => undefined);
      await Promise.race([prepared, new Promise((resolve) => setTimeout(resolve, PREPARING_MS))]);
    } catch (error) {
      await this.close();
      throw error;
    }
  }

  run(command: Command): Promise<unknown> {
    return this.#ask({
      call: "run",
      command: JSON.stringify(command),
      secret: crypto.randomUUID(),
      counters: this.#counters,
    });
  }

  async sync(timeoutMs: number | undefined): Promise<void> {
    await this.#ask({ call: "sync", timeoutMs });
  }

  log(query: object): Promise<unknown> {
    return this.#ask({ call: "log", query: JSON.stringify(query) });
  }

  async setOnline(online?: boolean): Promise<void> {
    await this.#ask({ call: "setOnline", online });
  }

  async setOnScreen(onScreen: boolean): Promise<void> {
    this.#onScreen = onScreen;
    await this.#ask({ call: "setOnScreen", onScreen });
  }

  async close(): Promise<void> {
    if (this.#isOwner) await this.#ask({ call: "close" }).catch(() => {});
    this.#end(CLOSED);
    await Promise.allSettled(this.#locks.values());
  }

  /** It names neither the key nor a code, since any script of the origin may be listening. */
  #askToAttach(): Promise<unknown> {
    return this.#ask({
      call: "attach",
      enrols: this.#opening.enrolment.how !== "open",
      onScreen: this.#onScreen,
    });
  }

  /** Anyone could have sent that, so it ends no tab whose key has already worked. */
  #noteWrongKey(): void {
    if (!this.#isAttached && !this.#hasOwnersLock)
      this.#end({ name: "WrongKey", message: "the key does not open this device; give its own" });
  }

  #hold(lock: string, signal: AbortSignal, onHeld: () => void): void {
    const held = navigator.locks.request(lock, { signal }, async () => {
      if (signal.aborted) return;
      const released = new Promise((release) => signal.addEventListener("abort", release));
      onHeld();
      await released;
    });
    const fail = (error: unknown) =>
      signal.aborted || this.#end({ name: "StorageFailed", message: String(error) });
    this.#locks.set(lock, held.catch(fail));
  }

  /** Queues for the owner's lock. Resolves once the tab could take over with no network, or has failed to prepare. */
  async #standForOwner(): Promise<void> {
    if (this.#failure || this.#candidacy) return;
    const { signal } = (this.#candidacy = new AbortController());
    const tied = (worker: Worker) => {
      if (signal.aborted) worker.terminate();
      else signal.addEventListener("abort", () => worker.terminate());
      return worker;
    };
    const prepared = startWorker().then(tied, () => undefined);
    this.#hold(ownerLock(this.#name), signal, async () => {
      this.#hasOwnersLock = true;
      try {
        const worker = (await prepared) ?? tied(await startWorkerPatiently());
        if (!signal.aborted) this.#openIn(worker);
      } catch (error) {
        if (!signal.aborted) this.#noteCrash(error);
      }
    });
    await prepared;
  }

  /** A frozen tab's worker answers nobody, so it goes as it would in a crash. Only creating cannot be done twice. */
  #freeze(): void {
    if (this.#opening.enrolment.how !== "create") this.#standDown();
  }

  #standDown(): void {
    if (this.#worker) this.#worker.onmessage = this.#worker.onerror = null;
    this.#candidacy?.abort();
    this.#candidacy = this.#worker = undefined;
    this.#hasOwnersLock = this.#isOwner = false;
  }

  #openIn(worker: Worker): void {
    this.#worker = worker;
    worker.onmessage = ({ data }) => this.#receive(data);
    worker.onerror = ({ message }) => this.#noteCrash(message);
    const start: Start = {
      name: this.#name,
      caller: this.#caller,
      opening: this.#opening,
      online: this.#online,
      knownKey: this.#knownKey,
    };
    worker.postMessage(start);
  }

  #noteCrash(cause: unknown): void {
    this.#end({ name: "Crashed", message: `the worker failed (${cause}); open it again` });
  }

  #receive(message: ToTab): void {
    if (this.#failure) return;
    if ("isWrongKey" in message) this.#noteWrongKey();
    else if ("challenge" in message) this.#takeChallenge(message.challenge);
    else if ("answer" in message) this.#takeAnswer(message);
    else if ("isReplaced" in message) this.#end(REPLACED);
    else if ("notice" in message) this.#notices.receive(message.notice);
    else if ("online" in message) this.#online = message.online;
    else if ("crashed" in message) this.#end({ name: "Crashed", message: message.crashed });
    else {
      const opened: Answer = JSON.parse(message.opened);
      if ("failure" in opened) return this.#end(opened.failure);
      this.#isOwner = true;
      this.#meetOwner();
    }
  }

  #takeAnswer({ request, answer, counters, device }: Extract<ToTab, { answer: string }>): void {
    if (this.#unanswered.has(request)) this.#counters = counters ?? this.#counters;
    this.#device ??= device;
    this.#settle(request, JSON.parse(answer));
  }

  #takeChallenge(challenge: string): void {
    if (challenge === this.#challenge) return;
    this.#challenge = challenge;
    this.#repeatUnanswered();
  }

  #repeatUnanswered(): void {
    this.#unanswered.forEach(({ call }, request) => this.#send(call, request));
  }

  #meetOwner(): void {
    this.#repeatUnanswered();
    // Whether or not it asks anything else, the new owner has to know of this tab, to send it events.
    this.#askToAttach().catch(() => {});
    this.#hear({ type: "handedOver" });
  }

  async #ask(call: Call): Promise<unknown> {
    if (this.#failure) throw toError(this.#failure);
    const request = ++this.#count;
    const answer = new Promise<Answer>((settle) => this.#unanswered.set(request, { call, settle }));
    this.#send(call, request);
    return unwrap(await answer);
  }

  #send(call: Call, request: number): void {
    const [oldest = request] = this.#unanswered.keys();
    const message: Request = {
      ...call,
      caller: this.#caller,
      request,
      oldest,
      challenge: this.#challenge,
      device: this.#device,
    };
    if (this.#isOwner) this.#worker?.postMessage(message);
    else if (!this.#hasOwnersLock) this.#requests.post(message);
  }

  #settle(request: number, answer: Answer): void {
    this.#notices.flush();
    this.#unanswered.get(request)?.settle(answer);
    this.#unanswered.delete(request);
  }

  #end(failure: Failure): void {
    if (this.#failure) return;
    this.#failure = failure;
    this.#notices.flush();
    this.#standDown();
    for (const channel of [this.#requests, ...this.#listening]) channel.close();
    for (const request of this.#unanswered.keys()) this.#settle(request, { failure });
    this.#life.abort();
    this.#hear({ type: "connection", state: "offline", failure: failure === CLOSED ? null : failure });
    if (failure !== CLOSED) this.#hear({ type: "ended", failure });
  }
}
