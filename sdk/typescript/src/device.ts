import { type ArchiveOptions, type ArchiveQueryOptions, finishJob, type Retired } from "./archives.js";
import { CirclestoreError } from "./error.js";
import { decodeFeedPage, type FeedPage } from "./feed.js";
import {
  type FileCall,
  type FileContent,
  type FileReadOptions,
  type FileStatus,
  FileTransfers,
} from "./files.js";
import { CLOSED, type Command, type Host, LONGEST_PAUSE_MS, toError } from "./host.js";
import { isolated, type Listeners } from "./listeners.js";
import { checkOptions, commandOf } from "./options.js";
import { SCHEMA } from "./overview.js";
import { approve } from "./sign-in.js";
import { STRANDED, transact } from "./transaction.js";
import { Turns } from "./turns.js";
import type * as T from "./types.js";
import { decodeArrays, decodeResult, decodeRows, encodeValue, fromBase64, type JsonRows } from "./values.js";

/** A timer set for longer fires at once. */
const LONGEST_TIMEOUT_MS = 2 ** 31 - 1;

export interface Identity {
  id: string;
  store: string;
  user: string;
}

/**
 * One device's copy of a store. Reads and writes never wait for the network, and run in the order of the calls.
 * Wherever a circle or a user is asked for, its id or its name will do.
 */
export class Device {
  /** The store's id. */
  readonly store: string;
  /** The id of the user whose device this is. */
  readonly user: string;
  readonly #openedAs: string;
  readonly #host: Host;
  readonly #listeners: Listeners;
  readonly #turns = new Turns();
  readonly #fileCall: FileCall = (call, fields) => this.#run("file", { call, ...fields });
  readonly #transfers = new FileTransfers(this.#fileCall, () => this.sync());
  readonly #forJobs = {
    run: <V>(command: string, fields: object) => this.#run<V>(command, fields),
    sync: () => this.sync(),
  };
  #closing?: Promise<void>;
  #idleRollbacks = 0;
  #writes = 0;
  #watches = 0;
  #pausedAt?: number;

  /** Use `create`, `join` or `open`. */
  constructor(host: Host, listeners: Listeners, identity: Identity) {
    ({ id: this.#openedAs, store: this.store, user: this.user } = identity);
    this.#host = host;
    this.#listeners = listeners;
    listeners.onHandOver = () => listeners.watches.forEach((_, watch) => this.#restartWatch(watch));
  }

  /** This device's id. It changes if the device turns out to be a copy, and a `copied` event says so. */
  get id(): string {
    return this.#listeners.newId ?? this.#openedAs;
  }

  /** Reads the confirmed rows, with this device's undecided writes on top. */
  query<R = T.Row>(sql: string, parameters: readonly T.Parameter[] = []): Promise<R[]> {
    return this.#read("query", sql, parameters, decodeRows<R>);
  }

  /** As `query`, with each row as an array. */
  queryArrays(sql: string, parameters: readonly T.Parameter[] = []): Promise<T.Arrays> {
    return this.#read("query", sql, parameters, decodeArrays);
  }

  /** Runs one or more statements as one write, which is durable on this device when the promise resolves. */
  async execute<R = T.Row>(
    sql: string,
    parameters: readonly T.Parameter[] = [],
  ): Promise<T.Result<R> & T.Written> {
    // Query builders run their reads through this call too.
    const done: JsonRows & Partial<T.Written> = await (/^\s*select\b/i.test(sql)
      ? this.#read("execute", sql, parameters, (found) => found)
      : this.#write({ command: "execute", sql, parameters: parameters.map(encodeValue) }));
    return { ...decodeResult<R>(done), write: done.write ?? null };
  }

  /**
   * Runs `work` as one write, which every reader will see whole or not at all. If it throws, nothing changes.
   * The device is locked meanwhile, so `work` must await only the transaction.
   * A `strict` write loses as `ChangedSinceRead` if any row that it updates or deletes has changed meanwhile.
   */
  transaction<V>(
    work: (transaction: T.Transaction) => Promise<V> | V,
    options: { strict?: boolean } = {},
  ): Promise<T.Written & { value: V }> {
    const onIdle = () => this.#idleRollbacks++;
    return this.#unlessStranded(() => transact(this.#host, commandOf("begin", {}, options), work, onIdle));
  }

  /** Calls `onRows` with the query's rows, and again whenever they change, whoever changed them. */
  watch<R = T.Row>(
    sql: string,
    parameters: readonly T.Parameter[],
    onRows: (rows: R[]) => void,
    onError: (error: CirclestoreError) => void = rethrow,
  ): T.Unsubscribe {
    return this.#watch(sql, parameters, (found) => onRows(decodeRows(found)), onError);
  }

  /** As `watch`, with each row as an array. */
  watchArrays(
    sql: string,
    parameters: readonly T.Parameter[],
    onRows: (arrays: T.Arrays) => void,
    onError: (error: CirclestoreError) => void = rethrow,
  ): T.Unsubscribe {
    return this.#watch(sql, parameters, (found) => onRows(decodeArrays(found)), onError);
  }

  /** Calls `listener` with each event. */
  subscribe(listener: (event: T.DeviceEvent) => void): T.Unsubscribe {
    return this.#listeners.subscribe(listener);
  }

  /** What lost or was set aside and is not resolved yet, oldest first. `circlestore_conflicts` can be watched too. */
  conflicts(): Promise<T.Conflict[]> {
    return this.query("SELECT * FROM circlestore_conflicts ORDER BY position, audience DESC, ordinal");
  }

  /**
   * Makes the lost changes of `write` again and puts back the rows that it set aside, with their deleted parents.
   * Like the next two it is a write itself, and returns its outbox id. Of two that race, one applies.
   * It reaches only the rows that the write was made for, or with `ontoPresentRows` whichever have their keys now.
   */
  restoreConflicts(
    write: string,
    options: { audience?: string; ontoPresentRows?: boolean } = {},
  ): Promise<string> {
    return this.#run("restoreConflicts", { write }, options);
  }

  /** Takes the conflicts of `write` away for every reader, in one audience or in all that this device reads. */
  dismissConflicts(write: string, options: { audience?: string } = {}): Promise<string> {
    return this.#run("dismissConflicts", { write }, options);
  }

  /**
   * Brings back what `write` deleted in the last week, with its cascades and its nulled references.
   * With `ontoPresentRows`, whichever row has a deleted one's key gets its children and references.
   */
  undoDelete(
    write: string,
    options: { audience?: string; ontoPresentRows?: boolean } = {},
  ): Promise<T.Undone> {
    return this.#run("undoDelete", { write }, options);
  }

  /** Syncs, and moves the rows that are older than their table's `keep` to archives, wherever this user may. */
  async retire(options: ArchiveOptions & { dryRun?: boolean } = {}): Promise<Retired> {
    return (await finishJob(this.#forJobs, { call: "retire" }, options)).retired;
  }

  /** Runs one query of retired rows. It fetches the archives that it needs, and then fails as `sync` does. */
  async queryArchives<R = T.Row>(
    sql: string,
    parameters: readonly T.Parameter[] = [],
    options: ArchiveQueryOptions = {},
  ): Promise<R[]> {
    const fields = { call: "queryArchives", sql, parameters: parameters.map(encodeValue) };
    return decodeRows<R>((await finishJob(this.#forJobs, fields, options)).rows);
  }

  /** Queues the write that brings back all the rows of an archive, by its id in `circlestore_archives`. */
  async restoreArchive(archive: string): Promise<T.Undone> {
    return (await finishJob(this.#forJobs, { call: "restoreArchive", archive }, {})).undone;
  }

  /** Moves a row and its descendants to another audience. `key` is its primary key without the audience. */
  moveRow(table: string, key: readonly T.Parameter[], route: { from: string; to: string }): Promise<string> {
    return this.#run("moveRow", { table, key: key.map(encodeValue) }, route);
  }

  /**
   * Queues a change to the schema, and returns its outbox id. Only an admin may.
   * Dropping a table that can hold circles' rows, or a column of one, fails with `WouldDestroy` without `destroy`.
   * So does a constraint that such rows could break, without that or `setAside`.
   */
  migrate(ddl: string, options: { destroy?: boolean; setAside?: boolean } = {}): Promise<string> {
    return this.#run("migrate", { ddl }, options);
  }

  /** Creates, alters or drops this device's `local__` tables and `search__` indexes, all or none. */
  async declareLocal(ddl: string): Promise<void> {
    await this.#run("declareLocal", { ddl });
  }

  /**
   * Makes a code for a new user. It works once it is `saved`, and by default for a week. Only an admin may.
   * With the `externalId` of an invite that has ended unused, she keeps its user id.
   */
  invite(
    name: string,
    options: { admin?: boolean; validForMs?: number; externalId?: string } = {},
  ): Promise<T.Invitation> {
    return this.#run("invite", { name }, options);
  }

  /** Makes a code for another device of this user. */
  link(options: { validForMs?: number } = {}): Promise<T.Invitation> {
    return this.#run("link", {}, options);
  }

  /**
   * Lets in the device that shows this approval code, as another of this user's, and returns the outbox id. With
   * `replace`, an admin approves for that user, who has lost her devices.
   */
  async approveSignIn(
    service: string,
    code: string,
    options: { replace?: string; allowPlain?: boolean } = {},
  ): Promise<string> {
    checkOptions("approveSignIn", options, ["replace", "allowPlain"]);
    const { replace, allowPlain = false } = options;
    return approve(service, allowPlain, (answers) => this.#run("approveSignIn", { code, replace, answers }));
  }

  /** This user's devices, this one included, oldest first. */
  devices(): Promise<T.UserDevice[]> {
    return this.#run("devices");
  }

  /** Creates a circle, which this user manages and can write to at once, and returns the circle's id. */
  createCircle(name: string): Promise<string> {
    return this.#run("createCircle", { name });
  }

  /** Adds users, who get the circle's whole history. Like the next four, it returns the change's outbox id. */
  addMembers(circle: string, users: readonly string[], options: { manager?: boolean } = {}): Promise<string> {
    return this.#run("addMembers", { circle, users }, options);
  }

  /** Adds users who may read but not write, or takes that right from members. `addMembers` gives it back. */
  addReadOnly(circle: string, users: readonly string[]): Promise<string> {
    return this.#run("addReadOnly", { circle, users });
  }

  /**
   * Removes users from a circle. Its managers may, and any admin.
   * Taking the last member fails with `WouldDestroy` without `destroy`.
   */
  removeMembers(
    circle: string,
    users: readonly string[],
    options: { destroy?: boolean } = {},
  ): Promise<string> {
    return this.#run("removeMembers", { circle, users }, options);
  }

  /**
   * Leaves a circle, with all of this user's devices.
   * The last member gets `WouldDestroy` without `destroy`.
   */
  leaveCircle(circle: string, options: { destroy?: boolean } = {}): Promise<string> {
    return this.#run("leaveCircle", { circle }, options);
  }

  /**
   * Ends users and devices in one change. An admin may end any, and every user their own.
   * One that would take a circle's last keys only suspends, and the outbox item's content lists those devices under `suspended`.
   * An admin who needs no consent makes it final with `destroy`, and `empties` then lists the circles that have no member left.
   * It also ends what descends from those devices, other than through those in `keep`, and lists that under `descendants`.
   */
  revoke(whom: {
    users?: readonly string[];
    devices?: readonly string[];
    keep?: readonly string[];
    destroy?: boolean;
  }): Promise<string> {
    return this.#run("revoke", {}, whom);
  }

  /**
   * Makes a code for a user who has lost every device. Using it revokes her old ones. Only an admin may.
   * For a circle's last member it fails with `WouldDestroy` without `destroy`.
   */
  inviteReplacement(
    user: string,
    options: { validForMs?: number; destroy?: boolean } = {},
  ): Promise<T.Invitation> {
    return this.#run("inviteReplacement", { user }, options);
  }

  /** Makes a code to print, which enrols a device of this user even after all her others are revoked. */
  paperKey(): Promise<T.Invitation> {
    return this.#run("paperKey");
  }

  /** Names a custodian, who reads every circle, and makes her paper key. Only before the first invite or circle. */
  nameCustodian(name: string): Promise<T.Invitation> {
    return this.#run("nameCustodian", { name });
  }

  /**
   * Confirms a user's new keys in the circles that this user manages, and as an admin in the store. Returns the last outbox id.
   * It needs the safety number that she reads out, or else `unverified`.
   */
  confirmUser(user: string, options: { safetyNumber?: string; unverified?: boolean } = {}): Promise<string> {
    return this.#run("confirmUser", { user }, options);
  }

  /** Appoints a user as an admin, or stands her down. Only an admin may. */
  setAdmin(user: string, admin = true): Promise<string> {
    return this.#run("setAdmin", { user, admin });
  }

  /** Keeps the creating of circles to admins and those whom they allow, or lets everyone again. */
  limitCircleCreators(limited = true): Promise<string> {
    return this.#run("limitCircleCreators", { limited });
  }

  /** Lets a user create circles while the store limits who may, or stops her. */
  setCircleCreator(user: string, allowed = true): Promise<string> {
    return this.#run("setCircleCreator", { user, allowed });
  }

  /** Requires a second admin's consent for changing the admins, and for revoking more than `above` users. */
  requireConsent(above: number | null): Promise<string> {
    return this.#run("requireConsent", { above });
  }

  /** Makes the change that another admin has proposed, by its id in `circlestore_proposals`. */
  consentTo(proposal: number | bigint): Promise<string> {
    return this.#run("consentTo", { proposal: Number(proposal) });
  }

  /** Takes back one of this user's proposals. Any admin may end a suspension so, which reinstates. */
  retractProposal(proposal: number | bigint): Promise<string> {
    return this.#run("retractProposal", { proposal: Number(proposal) });
  }

  /** Gives a circle that this user manages another name. */
  renameCircle(circle: string, name: string): Promise<string> {
    return this.#run("renameCircle", { circle, name });
  }

  /** Stops all writes to a circle that this user manages. Its members go on reading it. */
  closeCircle(circle: string): Promise<string> {
    return this.#run("closeCircle", { circle });
  }

  /**
   * After a relay has lost the end of its log: resumes the store from the furthest device of an admin or a keeper.
   * Only an admin may. Without `destroy` it gives up no write that a connected device has read.
   */
  restartStore(options: { destroy?: boolean } = {}): Promise<string> {
    return this.#run("restartStore", {}, options);
  }

  /**
   * Whether the store has an earlier format than this library's. If so, the device raises it when it next
   * syncs, as it would without this call.
   */
  upgradeStore(): Promise<boolean> {
    return this.#run("upgradeStore");
  }

  /** Resumes `store` or a circle from one device's rows, or else the best. That takes an admin or a manager. */
  restart(audience: string, options: { source?: string } = {}): Promise<string> {
    return this.#run("restart", { audience }, options);
  }

  /** Accepts an audience's present members, after the log has lost a removal. `circlestore_restart` lists the newcomers. */
  confirmMembers(audience: string): Promise<string> {
    return this.#run("confirmMembers", { audience });
  }

  /** Makes the next sync bring `circlestore_restart` up to date. An admin is then told of all circles. */
  async askRestartStatus(): Promise<void> {
    await this.#run("askRestartStatus");
  }

  /** Resumes every circle that is still waiting for devices. Only an admin may. */
  endRestart(): Promise<string> {
    return this.#run("endRestart");
  }

  /** The pass of an invited person whom this device adds to circles. Give it to her yourself. */
  passFor(user: string): Promise<string> {
    return this.#run("passFor", { user });
  }

  /** Enters the circles that a manager put this user in before she joined. Gives the id of the last outbox item. */
  enterWith(pass: string): Promise<string> {
    return this.#run("enterWith", { pass });
  }

  /** Lets a closed circle take writes again. */
  reopenCircle(circle: string): Promise<string> {
    return this.#run("reopenCircle", { circle });
  }

  /** Lets a user's devices publish the store's checkpoints, or stops them. Only an admin may. */
  trustKeeper(user: string, trusted = true): Promise<string> {
    return this.#run("trustKeeper", { user, trusted });
  }

  /**
   * The last resort after `BadKey`: gives up the audience's epochs whose keys this device lacks.
   * If there are any, it fails with `WouldDestroy` without `destroy`.
   */
  reset(audience: string, options: { destroy?: boolean } = {}): Promise<string> {
    return this.#run("reset", { audience }, options);
  }

  /** Writes an audience's rows in `circlestore_voided_rows` back into their tables. */
  restoreVoidedRows(audience: string): Promise<T.Undone> {
    return this.#run("restoreVoidedRows", { audience });
  }

  /** Erases them from this device. Returns whether there were any. */
  dismissVoidedRows(audience: string): Promise<boolean> {
    return this.#run("dismissVoidedRows", { audience });
  }

  /** This device's writes and membership changes, oldest first. */
  outbox(): Promise<T.OutboxItem[]> {
    return this.query("SELECT id, kind, state, error, content FROM circlestore_outbox");
  }

  /** Waits until an item is durable on the relays, and throws its reason if it ends `rejected` or `unknown` instead. */
  async saved(id: string, options: { signal?: AbortSignal } = {}): Promise<T.OutboxItem> {
    const item = await this.#awaitItem(id, "saved", options);
    if (item.state !== "rejected") return item;
    throw new CirclestoreError(
      item.error!,
      `the ${item.kind} was rejected; its content is still in the outbox`,
    );
  }

  /** Waits until an item is `applied`, `lost`, `rejected` or `unknown`, or is `saved` with the error `NoVerdict`. */
  verdict(id: string, options: { signal?: AbortSignal } = {}): Promise<T.OutboxItem> {
    return this.#awaitItem(id, "verdict", options);
  }

  /** Makes a write that `circlestore_handovers` lists, in its author's name. It takes a manager, or an admin for the store. */
  acceptHandover(id: string): Promise<string> {
    return this.#run("acceptHandover", { id });
  }

  /** Turns a hand-over down for everyone who has it. */
  dismissHandover(id: string): Promise<string> {
    return this.#run("dismissHandover", { id });
  }

  /** Has relays take no hand-overs from these users or devices while they are revoked. Call it before revoking a stolen phone. */
  async forbidHandovers(whose: { users?: string[]; devices?: string[] }): Promise<void> {
    await this.#run("forbidHandovers", whose);
  }

  /** Makes a rejected write again, once this user has the right back. The new write takes its place. */
  retry(id: string): Promise<string> {
    return this.#run("retry", { id });
  }

  /** Takes a finished item out of the outbox. Returns whether there was one. */
  dismiss(id: string): Promise<boolean> {
    return this.#run("dismiss", { id });
  }

  /** Where this device stands, read with no network. */
  async status(): Promise<T.Status> {
    return { ...(await this.#run<T.Status>("status")), evictable: this.#host.isEvictable ?? false };
  }

  /** Asks a relay who changed some rows or a roster, and when, as far as this device has synced. */
  async log(query: T.LogQuery = {}): Promise<T.Log> {
    checkOptions("log", query, ["audience", "table", "key", "roster", "after", "limit"]);
    const request = { ...query, key: query.key?.map(encodeValue) };
    const started = await this.#inTurn(async () => ({ done: this.#host.log(request) }));
    return started.done as Promise<T.Log>;
  }

  /**
   * A consumer's next batches of confirmed changes, with no network. The first call creates it. They come again until
   * they are acknowledged, unless `after` is a later cursor.
   */
  async feed(name: string, options: { after?: string; limit?: number } = {}): Promise<FeedPage> {
    return decodeFeedPage(await this.#run("feed", { name }, options));
  }

  /** Says that the consumer has handled the batch with this cursor, and all before it. */
  async ackFeed(name: string, cursor: string): Promise<void> {
    await this.#run("ackFeed", { name, cursor });
  }

  /** Sets how many bytes of unacknowledged changes are kept before the consumer has to start again. */
  async setFeedBound(name: string, bound: number): Promise<void> {
    await this.#run("setFeedBound", { name, bound });
  }

  /** Removes a consumer, and all that is recorded for it. Returns whether there was one. */
  dropFeed(name: string): Promise<boolean> {
    return this.#run("dropFeed", { name });
  }

  /** Stores a file of up to 2 GiB, with no network. Write the reference into a row, and that row's readers can fetch it. */
  putFile(content: FileContent): Promise<string> {
    return this.#transfers.put(content);
  }

  /** A file, or a range of it. It fetches what the device lacks, and gives up when `sync` would. */
  readFile(file: string, options: FileReadOptions = {}): Promise<Uint8Array> {
    return this.#transfers.read(file, options);
  }

  /** The same in parts of up to 1 MiB, as they come. It waits for each call of `onBytes`. */
  getFile(
    file: string,
    onBytes: (bytes: Uint8Array, left: number) => unknown,
    options: FileReadOptions = {},
  ): Promise<void> {
    return this.#transfers.get(file, onBytes, options);
  }

  /** The files that are on this device, in whole or in part, and those that are pinned. */
  files(): Promise<FileStatus[]> {
    return this.#fileCall("list");
  }

  /** Pins a file, or takes the pin away. Syncing fetches a pinned file, and the cache never evicts it. */
  async pinFile(file: string, pinned = true): Promise<void> {
    await this.#fileCall("pin", { file, pinned });
  }

  /** Removes a file from this device. Returns false if it was stored here, and this copy is still needed. */
  evictFile(file: string): Promise<boolean> {
    return this.#fileCall("evict", { file });
  }

  /** The same, but it also gives up a file that was stored here and that no write names. */
  discardFile(file: string): Promise<boolean> {
    return this.#fileCall("discard", { file });
  }

  /** Not in browsers: writes all that the device shows to a new SQLite file, not encrypted. Returns its position. */
  export(file: string): Promise<number> {
    return this.#run("export", { file });
  }

  /** The file that `export` would write, in memory. */
  async exportBytes(): Promise<Uint8Array> {
    return fromBase64(await this.#run("exportBytes"));
  }

  /** A time, in ms since 1970, by which this device had all that a relay had saved. Null if it never has. */
  syncedAt(): Promise<number | null> {
    return this.#run("syncedAt");
  }

  /** The relays that this device tries, in turn. */
  relays(): Promise<string[]> {
    return this.#run("relays");
  }

  /** Replaces the relays, from the next time that the device goes online. */
  async setRelays(relays: readonly string[]): Promise<void> {
    await this.#run("setRelays", { relays });
  }

  /** Whether the device is in touch with a relay. */
  get connection(): T.Connection {
    return this.#listeners.standing.connection;
  }

  /** Starts or stops syncing in the background. Going offline fails any `sync` under way, and writes then stay `pending`. */
  async setOnline(online: boolean): Promise<void> {
    const started = await this.#inTurn(async () => ({ done: this.#host.setOnline(online) }));
    return started.done;
  }

  /**
   * Says whether anyone is looking at the app. Off screen, the device is sent no stream of writes. It still saves its
   * own at once, learns their verdicts and of removals, and catches up every 15 minutes and when it comes back.
   * A device with several tabs or processes stays live while any of them is on screen.
   */
  setOnScreen(onScreen: boolean): Promise<void> {
    return this.#inTurn(() => this.#host.setOnScreen(onScreen));
  }

  /**
   * Waits until nothing is pending or undecided, and the device has all that was saved before the call.
   * With no timeout it takes as long as there is progress, and fails once no relay has answered for a few seconds.
   */
  async sync(options: { timeoutMs?: number } = {}): Promise<void> {
    checkOptions("sync", options, ["timeoutMs"]);
    const timeoutMs = options.timeoutMs && forATimer(options.timeoutMs);
    const started = await this.#inTurn(async () => ({ done: this.#host.sync(timeoutMs) }));
    return started.done;
  }

  /**
   * For a phone's background task, and not for browsers: syncs for at most so long, and returns whether the device
   * became current. One that is off screen then disconnects and holds no file lock, until it is put on screen or online.
   */
  async syncInBackground(options: { timeoutMs: number }): Promise<boolean> {
    checkOptions("syncInBackground", options, ["timeoutMs"]);
    const sync = this.#host.syncInBackground?.bind(this.#host);
    if (!sync) throw new CirclestoreError("BadArgument", "a browser has no background tasks; use sync");
    if (typeof options?.timeoutMs !== "number") {
      throw new CirclestoreError("BadArgument", "syncInBackground needs timeoutMs, as a number");
    }
    const started = await this.#inTurn(async () => ({ done: sync(forATimer(options.timeoutMs)) }));
    return started.done;
  }

  /** Finishes the calls made so far, fails any `sync` under way, and lets go of the database. Pending writes stay in it. */
  close(): Promise<void> {
    this.#listeners.watches.clear();
    this.#listeners.wakeWaiters();
    return (this.#closing ??= this.#turns.take(() => this.#host.close()));
  }

  /** Tries first to answer on this thread, unless that could overtake an earlier call or an open transaction. */
  #read<V>(
    command: string,
    sql: string,
    given: readonly T.Parameter[],
    decode: (found: JsonRows) => V,
  ): Promise<V> {
    // It is no async function, since a second promise would add a tenth to a short query.
    try {
      const parameters = given.map(encodeValue);
      const isFree = this.#turns.isIdle && !this.#closing;
      const atOnce = isFree && this.#host.tryQuery?.(sql, parameters, decode);
      return atOnce || this.#run<JsonRows>(command, { sql, parameters }).then(decode);
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /** Live queries skip the states inside a burst of writes, but for one now and then. */
  #write(command: Command): Promise<JsonRows> {
    const number = ++this.#writes;
    return this.#unlessStranded(() => {
      this.#pausedAt ??= performance.now();
      const followed = number < this.#writes && performance.now() - this.#pausedAt < LONGEST_PAUSE_MS;
      if (!followed) this.#pausedAt = undefined;
      return this.#host.run({ ...command, followed }) as Promise<JsonRows>;
    });
  }

  async #run<V>(name: string, fields: object = {}, options: object = {}): Promise<V> {
    const command = commandOf(name, fields, options);
    return this.#unlessStranded(() => this.#host.run(command) as Promise<V>);
  }

  /**
   * A call that waited behind a transaction until that was rolled back as idle was probably made inside it. If it
   * ran now, the rest of the transaction would apply without its beginning.
   */
  #unlessStranded<V>(work: () => Promise<V>): Promise<V> {
    const before = this.#idleRollbacks;
    return this.#inTurn(() => (before === this.#idleRollbacks ? work() : Promise.reject(toError(STRANDED))));
  }

  /** Runs a command for a live query or a wait, which outlast any transaction. */
  #attend<V>(command: Command): Promise<V> {
    return this.#inTurn(() => this.#host.run(command) as Promise<V>);
  }

  #inTurn<V>(work: () => Promise<V>): Promise<V> {
    return this.#closing ? Promise.reject(toError(CLOSED)) : this.#turns.take(work);
  }

  #watch(
    sql: string,
    parameters: readonly T.Parameter[],
    onRows: (found: JsonRows) => void,
    onError: (error: CirclestoreError) => void,
  ): T.Unsubscribe {
    // A browser's tabs share one core. React Native has no `crypto`, and no tabs either.
    const watch = globalThis.crypto?.randomUUID?.() ?? String(++this.#watches);
    const command = { command: "watch", watch, sql, parameters: parameters.map(encodeValue) };
    this.#listeners.watches.set(watch, { command, onRows, onError });
    this.#startWatch(watch);
    return () => {
      if (this.#listeners.watches.delete(watch)) this.#attend({ command: "unwatch", watch }).catch(() => {});
    };
  }

  #startWatch(watch: string): void {
    const { watches } = this.#listeners;
    this.#attend(watches.get(watch)!.command).catch((error) =>
      isolated(() => watches.get(watch)?.onError(error)),
    );
  }

  /** A new owner refuses a query that does not compile, so that is tried again after each change to the schema. */
  #restartWatch(watch: string): void {
    const { watches } = this.#listeners;
    const start = async () => watches.has(watch) && this.#attend(watches.get(watch)!.command);
    start().catch((error) => {
      isolated(() => watches.get(watch)?.onError(error));
      if (error.name !== "InvalidSql") return;
      const ignore = () => {};
      const stop: T.Unsubscribe = this.watch(SCHEMA, [], () => void start().then(stop, ignore), ignore);
    });
  }

  async #awaitItem(
    id: string,
    reached: "saved" | "verdict",
    options: { signal?: AbortSignal },
  ): Promise<T.OutboxItem> {
    checkOptions(reached, options, ["signal"]);
    const { signal } = options;
    let wake = () => {};
    const unsubscribe = this.subscribe((event) => event.type === "outbox" && event.id === id && wake());
    const lookAgain = () => wake();
    this.#listeners.waiters.add(lookAgain);
    signal?.addEventListener("abort", lookAgain);
    try {
      for (;;) {
        signal?.throwIfAborted();
        const woken = new Promise<void>((resolve) => (wake = resolve));
        const item = await this.#attend<T.OutboxItem | null>({ command: "outboxItem", id, reached });
        if (item) return item;
        await woken;
      }
    } finally {
      this.#listeners.waiters.delete(lookAgain);
      unsubscribe();
      signal?.removeEventListener("abort", lookAgain);
    }
  }
}

function forATimer(milliseconds: number): number {
  return Math.min(Math.max(Math.ceil(milliseconds), 0), LONGEST_TIMEOUT_MS);
}

function rethrow(error: CirclestoreError): never {
  throw error;
}
