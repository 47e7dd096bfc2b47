/** The one worker that has a device's database. It serves every tab, and runs the core's socket and timer. */

import { type Command, type Failure, LONGEST_PAUSE_MS } from "../host.js";
import { IDLE_TRANSACTION_MS } from "../transaction.js";
import { Caller, openCallers } from "./caller.js";
import { Channel } from "./channel.js";
import { Chunks } from "./chunks.js";
import type { Core } from "./core/circlestore_wasm.js";
import { NOTHING, type Request, type Start, type ToTab, WRONG_KEY } from "./messages.js";
import { callerLock, ownerChannel, requestChannel } from "./names.js";
import { CLEARED, type PresenceCheck } from "./presence.js";
import { Reading } from "./reading.js";
import { Socket } from "./socket.js";

const ROLLBACK = JSON.stringify({ command: "rollback" });
const HARMLESS = JSON.stringify({ command: "identity" });
const PROGRESS_NOTICE = '{"type":"progress","audience":"store"';
const RESTING_NOTICE = '{"type":"resting"}';
const CONNECTION_NOTICE = '{"type":"connection"';
const CLEARED_NOTICE = JSON.stringify({ type: "trouble", failure: CLEARED });
/** These change nothing, so they need no receipt. */
const READS = new Set([
  "query",
  "watch",
  "unwatch",
  "status",
  "identity",
  "syncedAt",
  "relays",
  "outboxItem",
  "exportBytes",
  "begin",
  "step",
]);

/** These commit nothing either, so they too go on after the storage has been cleared. */
const NO_COMMITS = new Set([...READS, "rollback", "devices", "hasJoinedDespite"]);
const FILE_READS = new Set(["read", "endRead", "list"]);
/** How soon an app that is not writing hears that its storage has been cleared. */
const PRESENCE_CHECK_MS = 5000;

function mayCommit({ command, call }: Command): boolean {
  return !(command === "file" ? FILE_READS.has(String(call)) : NO_COMMITS.has(command));
}

interface Queued {
  caller: Caller;
  request: Request;
  /** A command that can commit waits for a look at the storage, which begins after the command has arrived. */
  awaitsCheck?: boolean;
  /** Why it may not commit. */
  refusal?: Failure;
}

export class Owner {
  readonly #start: Start;
  readonly #own: Caller;
  readonly #callers = new Map<string, Caller>();
  readonly #queue: Queued[] = [];
  readonly #syncs = new Map<number, (answer: string) => void>();
  readonly #readings = new Set<Reading>();
  readonly #socket: Socket;
  readonly #chunks = new Chunks(() => this.#workSoon());
  /** A message to itself lets waiting events in first, without a timer's least delay. */
  readonly #nudge = new MessageChannel();
  #core?: Core;
  #device?: string;
  #checkPresence?: PresenceCheck;
  #isCleared = false;
  #syncCount = 0;
  #online?: boolean;
  /** What a tab that attaches has missed: the connection's latest notice, and the latest progress since. */
  #standing: string[] = [];
  #pauseTimer?: ReturnType<typeof setTimeout>;
  #transacting?: Caller;
  #isNudged = false;
  #timer?: ReturnType<typeof setTimeout>;

  /** What the core calls. */
  readonly surroundings = {
    dial: (url: string) => this.#socket.dial(url),
    send: (message: Uint8Array<ArrayBuffer>) => this.#socket.send(message),
    fetch: (hash: string, url: string, authorization: string) =>
      void this.#chunks.fetch(hash, url, authorization),
    hangUp: () => {
      this.#socket.hangUp();
      this.#chunks.abandon();
    },
    synced: (id: number, answer: string) => {
      this.#syncs.get(id)?.(answer);
      this.#syncs.delete(id);
    },
    tell: (watch: string | undefined, notice: string) => {
      if (notice.startsWith(CONNECTION_NOTICE)) this.#standing = [notice];
      if (notice.startsWith(PROGRESS_NOTICE) || notice === RESTING_NOTICE) this.#standing[1] = notice;
      for (const caller of this.#callers.values()) {
        if (watch === undefined ? caller.isAttached : caller.watches.has(watch)) caller.tell({ notice });
      }
    },
  };

  constructor(start: Start, tellOwnTab: (message: ToTab) => void) {
    this.#start = start;
    this.#own = new Caller(start.caller, tellOwnTab);
    this.#callers.set(start.caller, this.#own);
    this.#socket = new Socket(start.opening.allowPlain ?? false, () => this.#workSoon());
    this.#nudge.port1.onmessage = () => {
      this.#isNudged = false;
      this.#work();
    };
  }

  begin(core: Core, checkPresence: PresenceCheck): void {
    const { name, online } = this.#start;
    this.#core = core;
    this.#device = core.firstId();
    this.#checkPresence = checkPresence;
    setInterval(() => void this.#checkStorage(), PRESENCE_CHECK_MS);
    if (online !== undefined) this.#setOnline(core, online);
    new Channel<Request>(requestChannel(name), this.#start.opening.key).listen(
      (request) => this.#receiveFromAnotherTab(request),
      (foreign) => {
        const reply = new BroadcastChannel(callerLock(name, String(foreign?.caller)));
        reply.postMessage(WRONG_KEY);
        reply.close();
      },
    );
    new BroadcastChannel(ownerChannel(name)).postMessage(null);
    void this.#dropOldReceipts();
    this.#workSoon();
  }

  receive(request: Request): void {
    const caller = this.#callers.get(request.caller) ?? this.#meet(request.caller);
    if ((request.device ?? this.#device) !== this.#device) return caller.tell({ isReplaced: true });
    if (!caller.isNew(request)) return;
    const awaitsCheck = request.call === "run" && mayCommit(JSON.parse(request.command));
    const queued: Queued = { caller, request, awaitsCheck };
    this.#queue.push(queued);
    if (!awaitsCheck) return this.#work();
    void this.#checkStorage().then((refusal) => {
      queued.awaitsCheck = false;
      queued.refusal = refusal;
      this.#work();
    });
  }

  /** A cleared device goes on reading and syncing, since its open files hold the only copy of what was pending. */
  async #checkStorage(): Promise<Failure | undefined> {
    const failure = this.#isCleared ? CLEARED : await this.#checkPresence?.();
    if (failure === CLEARED && !this.#isCleared) {
      this.#isCleared = true;
      this.surroundings.tell(undefined, CLEARED_NOTICE);
    }
    return failure;
  }

  #receiveFromAnotherTab(request: Request): void {
    const { challenge, tell } = this.#callers.get(request.caller) ?? this.#meet(request.caller);
    if (this.#start.opening.key === undefined || request.challenge === challenge) this.receive(request);
    else tell({ challenge });
  }

  #meet(id: string): Caller {
    const lock = callerLock(this.#start.name, id);
    const channel = new Channel<ToTab>(lock, this.#start.opening.key);
    const caller = new Caller(id, (message) => channel.post(message));
    this.#callers.set(id, caller);
    void navigator.locks.request(lock, () => {
      this.#callers.delete(id);
      if (this.#transacting === caller) this.#abandonTransaction();
      for (const watch of caller.watches) {
        const command = JSON.stringify({ command: "unwatch", watch });
        this.#queue.push({ caller, request: { call: "run", command, caller: id, request: 0, oldest: 0 } });
      }
      this.#work();
    });
    return caller;
  }

  /** Only the tabs that are open now can still repeat a request, and none has a receipt from this owner yet. */
  async #dropOldReceipts(): Promise<void> {
    const open = await openCallers(this.#start.name);
    if (!this.#transacting) this.#core?.keepReceiptsOf([...open, ...this.#callers.keys()]);
  }

  #workSoon(): void {
    if (!this.#isNudged) this.#nudge.port2.postMessage(null);
    this.#isNudged = true;
  }

  #work(): void {
    try {
      while (this.#serveNext());
      if (!this.#core || this.#transacting) return;
      for (const reading of this.#readings) if (reading.step()) this.#readings.delete(reading);
      this.#driveSocket(this.#core);
    } catch (error) {
      // The core's memory cannot be trusted after a panic. Its tab ends this worker, and another tab takes over.
      this.#core = undefined;
      this.#own.tell({ crashed: `the core crashed (${error}); open the device again, and please report it` });
    }
  }

  /** While one tab has a transaction open, the others' requests wait. */
  #serveNext(): boolean {
    const mayRun = ({ caller, request }: Queued) =>
      !this.#transacting || (caller === this.#transacting && request.call === "run");
    const at = this.#queue.findIndex(mayRun);
    if (!this.#core || at < 0 || this.#queue[at]!.awaitsCheck) return false;
    const { caller, request, refusal } = this.#queue.splice(at, 1)[0]!;
    const reply = (answer: string) => caller.tell({ request: request.request, answer });
    try {
      if (refusal && request.call === "run")
        reply(this.#runWithoutCommitting(this.#core, request.command, refusal));
      else this.#serve(this.#core, caller, request, reply);
    } catch (error) {
      // Left unanswered, the request would go to each later owner, and crash them all.
      const message = `the core crashed in this call (${error}), which may have taken effect; please report it`;
      reply(JSON.stringify({ failure: { name: "Crashed", message } satisfies Failure }));
      throw error;
    }
    return true;
  }

  #serve(core: Core, caller: Caller, request: Request, reply: (answer: string) => void): void {
    switch (request.call) {
      case "attach":
        caller.isOnScreen = request.onScreen;
        return reply(this.#attach(caller, request.enrols));
      case "run": {
        core.replaceCounters(request.counters);
        const answer = this.#run(core, caller, request);
        return caller.tell({
          request: request.request,
          answer,
          counters: core.replaceCounters(undefined),
          device: this.#device,
        });
      }
      case "setOnline":
        return reply(this.#setOnline(core, request.online ?? this.#online ?? true));
      case "setOnScreen":
        caller.isOnScreen = request.onScreen;
        return reply(NOTHING);
      case "sync":
        this.#syncs.set(++this.#syncCount, reply);
        return core.sync(this.#syncCount, request.timeoutMs);
      case "log":
        return this.#read(core, request.query, reply);
      case "close":
        // The other tabs' syncs and audits stay unanswered, for the next owner.
        this.#readings.forEach((reading) => reading.end());
        this.surroundings.hangUp();
        this.#core = undefined;
        core.free();
        return reply(NOTHING);
    }
  }

  #attach(caller: Caller, enrols: boolean): string {
    const refuse = (failure: Failure) => JSON.stringify({ failure });
    if (enrols && caller !== this.#own) {
      return refuse({
        name: "DeviceExists",
        message: "a device of this name is open; open it, or use another name",
      });
    }
    caller.isAttached = true;
    if (this.#online !== undefined) caller.tell({ online: this.#online });
    this.#standing.forEach((notice) => caller.tell({ notice }));
    if (this.#isCleared) caller.tell({ notice: CLEARED_NOTICE });
    return NOTHING;
  }

  #run(core: Core, caller: Caller, { request, command: text, secret }: Request & { call: "run" }): string {
    const { command, watch, relays, followed } = JSON.parse(text) as Command & {
      watch: string;
      relays: unknown;
    };
    const failure = command === "setRelays" && Array.isArray(relays) && this.#checkRelays(relays);
    if (failure) return JSON.stringify({ failure });
    if (command === "watch") caller.watches.add(watch);
    if (command === "unwatch") caller.watches.delete(watch);
    const ticket = READS.has(command) ? undefined : JSON.stringify({ caller: caller.id, request, secret });
    const answer = core.run(text, ticket);
    this.#transacting = core.inTransaction() ? caller : undefined;
    clearTimeout(this.#pauseTimer);
    // Its tab may close or freeze before it has sent the next. Any command ends the live queries' pause.
    if (followed) this.#pauseTimer = setTimeout(() => this.#core?.run(HARMLESS, undefined), LONGEST_PAUSE_MS);
    // A tab ends its own idle transaction sooner, unless it is stuck.
    if (this.#transacting) this.#after(2 * IDLE_TRANSACTION_MS, () => this.#abandonTransaction());
    return answer;
  }

  /** Query builders read through `execute`, so that is tried as a query, which cannot write. */
  #runWithoutCommitting(core: Core, text: string, failure: Failure): string {
    const command: Command = JSON.parse(text);
    if (this.#transacting) this.#abandonTransaction();
    if (command.command === "execute") {
      const answer = core.run(JSON.stringify({ ...command, command: "query" }), undefined);
      if ("value" in JSON.parse(answer)) return answer;
    }
    return JSON.stringify({ failure });
  }

  /** The core has no sockets, so it cannot tell. */
  #checkRelays(relays: string[]): Failure | undefined {
    if (relays.length === 0) return { name: "BadRelayUrl", message: "there is no relay; give at least one" };
    for (const url of relays) {
      const name = this.#socket.refusal(url);
      if (name) return { name, message: `cannot use the relay ${url}; give a wss:// URL` };
    }
  }

  #read(core: Core, query: string, reply: (answer: string) => void): void {
    try {
      const allowPlain = this.#start.opening.allowPlain ?? false;
      this.#readings.add(new Reading(core.audit(query), allowPlain, () => this.#workSoon(), reply));
    } catch (refusal) {
      if (typeof refusal !== "string") throw refusal;
      reply(refusal);
    }
  }

  #abandonTransaction(): void {
    this.#transacting = undefined;
    this.#core?.run(ROLLBACK, undefined);
    this.#workSoon();
  }

  #setOnline(core: Core, online: boolean): string {
    this.#online = online;
    for (const caller of this.#callers.values()) caller.tell({ online });
    return core.setOnline(online);
  }

  #driveSocket(core: Core): void {
    core.setOnScreen([...this.#callers.values()].some((caller) => caller.isAttached && caller.isOnScreen));
    const batch = this.#socket.takeBatch();
    if (batch.length > 0) core.received(batch);
    for (const { hash, body } of this.#chunks.take()) core.fetched(hash, body);
    const ending = this.#socket.takeEnding();
    if (ending) core.failed(ending.error, ending.url);
    this.#after(core.poll(), () => this.#work());
    if (this.#socket.hasNews) this.#workSoon();
  }

  #after(delayMs: number | undefined, work: () => void): void {
    clearTimeout(this.#timer);
    if (delayMs === undefined) return;
    if (delayMs <= 0) this.#workSoon();
    else this.#timer = setTimeout(work, Math.ceil(delayMs));
  }
}
