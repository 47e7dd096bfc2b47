package circlestore

import java.io.File
import kotlin.time.Duration
import kotlin.time.toJavaDuration
import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.emitAll
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext

/**
 * One device's copy of a store. Any coroutine may use it, and any wait can be cancelled; a write that was already asked
 * for still happens. Wherever a circle or a user is asked for, its id or its name will do.
 */
class Device private constructor(private val core: Core) : AutoCloseable {
    /** The ids of this device, its store and its user. */
    val identity: Identity
        get() = runCatching { core.identity() }.onSuccess { lastIdentity = it }.getOrDefault(lastIdentity)

    // The device's id changes if it turns out to be a copy, and a closed core cannot be asked.
    @Volatile private var lastIdentity: Identity = core.identity()

    /** Whether the device is in touch with a relay. */
    val connection: Connection
        get() = core.connection()

    /** Reads the confirmed rows, with this device's undecided writes on top. */
    suspend fun query(sql: String, vararg parameters: Any?): List<Row> = dispatched {
        core.queryValues(sql, parameters.toValues()).toRows()
    }

    /** As [query], with each row as a list. */
    suspend fun queryArrays(sql: String, vararg parameters: Any?): RowArrays = dispatched {
        core.queryValues(sql, parameters.toValues()).toArrays()
    }

    /** Runs one or more statements as one write, which is durable on this device when the call returns. */
    suspend fun execute(sql: String, vararg parameters: Any?): Executed = dispatched {
        core.executeValues(sql, parameters.toValues()).toExecuted()
    }

    /**
     * Runs [work] as one write, or changes nothing if it throws. The device is locked meanwhile. A [strict] write loses
     * as `ChangedSinceRead` if any row that it updates or deletes has changed meanwhile.
     */
    suspend fun <T> transaction(strict: Boolean = false, work: suspend Transaction.() -> T): Committed<T> {
        val open = acquired { core.begin(strict) }
        try {
            return Committed(Transaction(open).work(), dispatched { open.commit() })
        } finally {
            open.rollBack()
        }
    }

    /** The query's rows, and the latest again whenever they change, until the device is closed. */
    fun watch(sql: String, vararg parameters: Any?): Flow<List<Row>> = watching(sql, parameters, Rows::toRows)

    /** As [watch], with each row as a list. */
    fun watchArrays(sql: String, vararg parameters: Any?): Flow<RowArrays> = watching(sql, parameters, Rows::toArrays)

    private fun <T : Any> watching(sql: String, parameters: Array<out Any?>, convert: (Rows) -> T): Flow<T> = flow {
        acquired { core.watchValues(sql, parameters.toValues()) }
            .use { live -> while (true) emit(dispatched { live.next()?.let(convert) } ?: break) }
    }

    /** The events from the start of collecting until the device is closed. */
    fun subscribe(): Flow<Event> = flow { acquired { core.subscribe() }.use { emitAll(it.asFlow()) } }

    /** The rows of `circlestore_conflicts`: what lost or was set aside and is not resolved yet, oldest first. */
    suspend fun conflicts(): List<Row> = dispatched { core.conflictValues().toRows() }

    /**
     * Makes the lost changes of [write] again and puts back the rows that it set aside. Returns the outbox id.
     * With [ontoPresentRows] it reaches whichever rows have its keys now.
     */
    suspend fun restoreConflicts(
        write: String,
        audience: String? = null,
        ontoPresentRows: Boolean = false,
    ): String = dispatched {
        core.restoreConflicts(write, audience, ontoPresentRows)
    }

    /**
     * Syncs, and moves the rows that are older than their table's `keep` to archives, wherever this user may.
     * [onProgress] is told how many rows have been handled, and of how many.
     */
    suspend fun retire(dryRun: Boolean = false, onProgress: (Long, Long) -> Unit = { _, _ -> }): Retired =
        checkNotNull(finish(core.retiringJob(dryRun), onProgress).retired)

    /** Runs one query of the retired rows whose times are from [from] to [to]. It fetches the archives that it needs. */
    suspend fun queryArchives(
        sql: String,
        vararg parameters: Any?,
        circle: String? = null,
        from: String? = null,
        to: String? = null,
        onProgress: (Long, Long) -> Unit = { _, _ -> },
    ): List<Row> {
        val job = core.archiveQueryJob(sql, parameters.toValues(), circle, from, to)
        return checkNotNull(finish(job, onProgress).rows).toRows()
    }

    /** Queues the write that brings back all the rows of an archive, by its id in `circlestore_archives`. */
    suspend fun restoreArchive(archive: String): Undone =
        checkNotNull(finish(core.archiveRestoreJob(archive)) { _, _ -> }.undone)

    private suspend fun finish(job: CoreArchiveJob, onProgress: (Long, Long) -> Unit): ArchiveStep = job.use {
        var told = 0uL
        var step = dispatched { job.advance() }
        while (!step.ended) {
            if (step.done != told) onProgress(step.done.toLong(), step.total.toLong())
            told = step.done
            step = dispatched { job.advance() }
        }
        step
    }

    /**
     * Brings back what [write] deleted in the last week, with its cascades and its nulled references.
     * With [ontoPresentRows], whichever row has a deleted one's key gets its children and references.
     */
    suspend fun undoDelete(
        write: String,
        audience: String? = null,
        ontoPresentRows: Boolean = false,
    ): Undone = dispatched {
        core.undoDelete(write, audience, ontoPresentRows)
    }

    /** Takes the conflicts of [write] away for every reader. Returns the outbox id. */
    suspend fun dismissConflicts(write: String, audience: String? = null): String = dispatched {
        core.dismissConflicts(write, audience)
    }

    /** Moves a row and its descendants to another audience. [key] is its primary key without the audience. */
    suspend fun moveRow(table: String, vararg key: Any?, from: String, to: String): String = dispatched {
        core.moveRowValues(table, key.toValues(), from, to)
    }

    /**
     * Queues a change to the schema, and returns its outbox id. Only an admin may.
     * Dropping a table that can hold circles' rows, or a column of one, fails with `WouldDestroy` without `destroy`.
     * So does a constraint that such rows could break, without that or `setAside`.
     */
    suspend fun migrate(ddl: String, destroy: Boolean = false, setAside: Boolean = false): String =
        dispatched { core.migrate(ddl, destroy, setAside) }

    /** Creates, alters or drops this device's `local__` tables and `search__` indexes, all or none. */
    suspend fun declareLocal(ddl: String) = dispatched { core.declareLocal(ddl) }

    /**
     * Makes a code for a new user. It works once it is [saved], and by default for a week. Only an admin may.
     * With the [externalId] of an invite that has ended unused, she keeps its user id.
     */
    suspend fun invite(
        name: String,
        admin: Boolean = false,
        validFor: Duration? = null,
        externalId: String? = null,
    ): Invitation = dispatched {
        core.invite(name, admin, validFor?.toJavaDuration(), externalId)
    }

    /** Makes a code for another device of this user. */
    suspend fun link(validFor: Duration? = null): Invitation = dispatched { core.link(validFor?.toJavaDuration()) }

    /**
     * Lets in the device that shows this approval code, as another of this user's, and returns the outbox id. With
     * [replace], an admin approves for that user, who has lost her devices.
     */
    suspend fun approveSignIn(service: String, code: String, replace: String? = null): String = dispatched {
        core.approveSignIn(service, code, replace)
    }

    /** This user's devices, this one included, oldest first. */
    suspend fun devices(): List<UserDevice> = dispatched { core.devices() }

    /** Creates a circle, which this user manages and can write to at once, and returns the circle's id. */
    suspend fun createCircle(name: String): String = dispatched { core.createCircle(name) }

    /** Adds users, who get the circle's whole history. Like the next six, it returns the change's outbox id. */
    suspend fun addMembers(circle: String, users: List<String>, manager: Boolean = false): String = dispatched {
        core.addMembers(circle, users, manager)
    }

    /** Adds users who may read but not write, or takes that right from members. */
    suspend fun addReadOnly(circle: String, users: List<String>): String = dispatched {
        core.addReadOnly(circle, users)
    }

    /**
     * Removes users from a circle. Its managers may, and any admin.
     * Taking the last member fails with `WouldDestroy` without `destroy`.
     */
    suspend fun removeMembers(circle: String, users: List<String>, destroy: Boolean = false): String = dispatched {
        core.removeMembers(circle, users, destroy)
    }

    /**
     * Leaves a circle, with all of this user's devices.
     * The last member gets `WouldDestroy` without `destroy`.
     */
    suspend fun leaveCircle(circle: String, destroy: Boolean = false): String = dispatched {
        core.leaveCircle(circle, destroy)
    }

    /**
     * Ends users and devices in one change. An admin may end any, and every user their own.
     * One that would take a circle's last keys only suspends, and the outbox item's content lists those devices under `suspended`.
     * An admin who needs no consent makes it final with `destroy`, and `empties` then lists the circles that have no member left.
     * It also ends what descends from those devices, other than through those in `keep`, and lists that under `descendants`.
     */
    suspend fun revoke(
        users: List<String> = listOf(),
        devices: List<String> = listOf(),
        keep: List<String> = listOf(),
        destroy: Boolean = false,
    ): String = dispatched { core.revoke(users, devices, keep, destroy) }

    /**
     * Makes a code for a user who has lost every device. Using it revokes her old ones. Only an admin may.
     * For a circle's last member it fails with `WouldDestroy` without `destroy`.
     */
    suspend fun inviteReplacement(user: String, validFor: Duration? = null, destroy: Boolean = false): Invitation =
        dispatched { core.inviteReplacement(user, validFor?.toJavaDuration(), destroy) }

    /** Makes a code to print, which enrols a device of this user even after all her others are revoked. */
    suspend fun paperKey(): Invitation = acquired { core.paperKey() }

    /** Names a custodian, who reads every circle, and makes her paper key. Only before the first invite or circle. */
    suspend fun nameCustodian(name: String): Invitation = acquired { core.nameCustodian(name) }

    /**
     * Confirms a user's new keys in the circles that this user manages, and as an admin in the store. Returns the last outbox id.
     * It needs the safety number that she reads out, or else `unverified`.
     */
    suspend fun confirmUser(user: String, safetyNumber: String? = null, unverified: Boolean = false): String = dispatched {
        core.confirmUser(user, safetyNumber, unverified)
    }

    /** Appoints a user as an admin, or stands her down. Only an admin may. */
    suspend fun setAdmin(user: String, admin: Boolean = true): String = dispatched { core.setAdmin(user, admin) }

    /** Keeps the creating of circles to admins and those whom they allow, or lets everyone again. */
    suspend fun limitCircleCreators(limited: Boolean = true): String = dispatched { core.limitCircleCreators(limited) }

    /** Lets a user create circles while the store limits who may, or stops her. */
    suspend fun setCircleCreator(user: String, allowed: Boolean = true): String = dispatched {
        core.setCircleCreator(user, allowed)
    }

    /** Requires a second admin's consent for changing the admins, and for revoking more than `above` users. */
    suspend fun requireConsent(above: Int?): String = dispatched { core.requireConsent(above?.toUInt()) }

    /** Makes the change that another admin has proposed, by its id in `circlestore_proposals`. */
    suspend fun consentTo(proposal: Long): String = dispatched { core.consentTo(proposal.toULong()) }

    /** Takes back one of this user's proposals. Any admin may end a suspension so, which reinstates. */
    suspend fun retractProposal(proposal: Long): String = dispatched { core.retractProposal(proposal.toULong()) }

    /** Gives a circle that this user manages another name. */
    suspend fun renameCircle(circle: String, name: String): String = dispatched { core.renameCircle(circle, name) }

    /** Stops all writes to a circle that this user manages. Its members go on reading it. */
    suspend fun closeCircle(circle: String): String = dispatched { core.closeCircle(circle) }

    /**
     * After a relay has lost the end of its log: resumes the store from the furthest device of an admin or a keeper.
     * Only an admin may. Without `destroy` it gives up no write that a connected device has read.
     */
    suspend fun restartStore(destroy: Boolean = false): String = dispatched { core.restartStore(destroy) }

    /**
     * Whether the store has an earlier format than this library's. If so, the device raises it when it next
     * syncs, as it would without this call.
     */
    suspend fun upgradeStore(): Boolean = dispatched { core.upgradeStore() }

    /** Resumes `store` or a circle from one device's rows, or else the best. That takes an admin or a manager. */
    suspend fun restart(audience: String, source: String? = null): String = dispatched {
        core.restart(audience, source)
    }

    /**
     * Accepts an audience's present members, after the log has lost a removal.
     * `circlestore_restart` lists the newcomers.
     */
    suspend fun confirmMembers(audience: String): String = dispatched { core.confirmMembers(audience) }

    /** Makes the next sync bring `circlestore_restart` up to date. An admin is then told of all circles. */
    suspend fun askRestartStatus(): Unit = dispatched { core.askRestartStatus() }

    /** Resumes every circle that is still waiting for devices. Only an admin may. */
    suspend fun endRestart(): String = dispatched { core.endRestart() }

    /** The pass of an invited person whom this device adds to circles. Give it to her yourself. */
    suspend fun passFor(user: String): String = dispatched { core.passFor(user) }

    /**
     * Enters the circles that a manager put this user in before she joined. Gives the id of the last outbox
     * item.
     */
    suspend fun enterWith(pass: String): String = dispatched { core.enterWith(pass) }

    /** Lets a closed circle take writes again. */
    suspend fun reopenCircle(circle: String): String = dispatched { core.reopenCircle(circle) }

    /** Lets a user's devices publish the store's checkpoints, or stops them. Only an admin may. */
    suspend fun trustKeeper(user: String, trusted: Boolean = true): String = dispatched {
        core.trustKeeper(user, trusted)
    }

    /**
     * The last resort after `BadKey`: gives up the audience's epochs whose keys this device lacks.
     * If there are any, it fails with `WouldDestroy` without `destroy`.
     */
    suspend fun reset(audience: String, destroy: Boolean = false): String = dispatched { core.reset(audience, destroy) }

    /** Writes an audience's rows in `circlestore_voided_rows` back into their tables. */
    suspend fun restoreVoidedRows(audience: String): Undone = dispatched { core.restoreVoidedRows(audience) }

    /** Erases them from this device. Returns whether there were any. */
    suspend fun dismissVoidedRows(audience: String): Boolean = dispatched { core.dismissVoidedRows(audience) }

    /** The rows of `circlestore_outbox`: this device's writes and membership changes, oldest first. */
    suspend fun outbox(): List<Row> = dispatched { core.outboxValues().toRows() }

    /** Waits until an item is durable on the relays, and throws its reason if it is rejected instead. */
    suspend fun saved(id: String): OutboxItem = dispatched { core.saved(id) }

    /** Waits until an item is `applied`, `lost` or `rejected`, or is `saved` with the error `NoVerdict`. */
    suspend fun verdict(id: String): OutboxItem = dispatched { core.verdict(id) }

    /** Makes a write that `circlestore_handovers` lists, in its author's name. It takes a manager, or an admin for the store. */
    suspend fun acceptHandover(id: String): String = dispatched { core.acceptHandover(id) }

    /** Turns a hand-over down for everyone who has it. */
    suspend fun dismissHandover(id: String): String = dispatched { core.dismissHandover(id) }

    /** Has relays take no hand-overs from these users or devices while they are revoked. Call it before revoking a stolen phone. */
    suspend fun forbidHandovers(users: List<String> = emptyList(), devices: List<String> = emptyList()): Unit =
        dispatched { core.forbidHandovers(users, devices) }

    /** Makes a rejected write again, once this user has the right back. The new write takes its place. */
    suspend fun retry(id: String): String = dispatched { core.retry(id) }

    /** Takes a finished item out of the outbox. Returns whether there was one. */
    suspend fun dismiss(id: String): Boolean = dispatched { core.dismiss(id) }

    /** Where this device stands, read with no network. */
    suspend fun status(): Status = dispatched { core.status() }

    /** A time by which this device had all that a relay had saved, in ms since 1970. Null if it never has. */
    suspend fun syncedAt(): Long? = dispatched { core.syncedAt()?.toLong() }

    /** Asks a relay who changed an audience's rows, a [table]'s or one row, as far as this device has synced. */
    suspend fun log(
        table: String? = null,
        vararg key: Any?,
        audience: String = "store",
        after: ULong? = null,
        limit: UInt = 1000u,
    ): Log = dispatched { core.logValues(audience, table, key.toValues(), after, limit) }

    /** Asks a relay who changed an audience's members, devices and keys, and when. */
    suspend fun rosterLog(audience: String = "store", after: ULong? = null, limit: UInt = 1000u): Log = dispatched {
        core.rosterLog(audience, after, limit)
    }

    /**
     * A consumer's next batches of confirmed changes, with no network. The first call creates it. They come again until
     * they are acknowledged, unless [after] is a later cursor.
     */
    suspend fun feed(name: String, after: String? = null, limit: UInt? = null): FeedPage = dispatched {
        core.feed(name, after, limit)
    }

    /** Says that the consumer has handled the batch with this cursor, and all before it. */
    suspend fun ackFeed(name: String, cursor: String): Unit = dispatched { core.ackFeed(name, cursor) }

    /** Sets how many bytes of unacknowledged changes are kept before the consumer has to start again. */
    suspend fun setFeedBound(name: String, bound: ULong): Unit = dispatched { core.setFeedBound(name, bound) }

    /** Removes a consumer, and all that is recorded for it. Returns whether there was one. */
    suspend fun dropFeed(name: String): Boolean = dispatched { core.dropFeed(name) }

    /** Stores a file of up to 2 GiB, with no network. Write the reference into a row, and its readers can fetch it. */
    suspend fun putFile(content: File): String = dispatched { core.putFile(content.path) }

    /** The same for bytes in memory. */
    suspend fun putFile(content: ByteArray): String = dispatched { core.putFileBytes(content) }

    /** Writes a file, or a range of it, to [out]. It fetches what the device lacks, and gives up when [sync] would. */
    suspend fun getFile(file: String, out: File, offset: ULong = 0u, length: ULong? = null, timeout: Duration? = null) =
        dispatched { core.getFile(file, out.path, offset, length, timeout?.toJavaDuration()) }

    /** The same, into memory. */
    suspend fun readFile(file: String, offset: ULong = 0u, length: ULong? = null, timeout: Duration? = null): ByteArray =
        dispatched { core.readFile(file, offset, length, timeout?.toJavaDuration()) }

    /** The files that are on this device, in whole or in part, and those that are pinned. */
    suspend fun files(): List<FileStatus> = dispatched { core.files() }

    /** Pins a file, or takes the pin away. Syncing fetches a pinned file, and the cache never evicts it. */
    suspend fun pinFile(file: String, pinned: Boolean = true): Unit = dispatched { core.pinFile(file, pinned) }

    /** Removes a file from this device. Returns false if it was stored here, and this copy is still needed. */
    suspend fun evictFile(file: String): Boolean = dispatched { core.evictFile(file) }

    /** The same, but it also gives up a file that was stored here and that no write names. */
    suspend fun discardFile(file: String): Boolean = dispatched { core.discardFile(file) }

    /** Writes all that the device shows to a new SQLite file, which is not encrypted. Returns its position. */
    suspend fun export(file: File): ULong = dispatched { core.exportTo(file.path) }

    /** The file that [export] would write, in memory. */
    suspend fun exportBytes(): ByteArray = dispatched { core.exportBytes() }

    /** The relays that this device tries, in turn. */
    suspend fun relays(): List<String> = dispatched { core.relays() }

    /** Replaces the relays, from the next time that the device goes online. */
    suspend fun setRelays(relays: List<String>) = dispatched { core.setRelays(relays) }

    /** Starts or stops syncing in the background. While offline, writes stay `pending`. */
    suspend fun setOnline(online: Boolean) = dispatched { core.setOnline(online) }

    /**
     * Says whether anyone is looking at the app. Off screen, the device is sent no stream of
     * writes. It still saves its own at once, learns their verdicts and of removals, and catches up
     * every 15 minutes and when it comes back.
     */
    suspend fun setOnScreen(onScreen: Boolean) = dispatched { core.setOnScreen(onScreen) }

    /**
     * Waits until nothing is pending or undecided, and the device has all that was saved before the call. With no
     * timeout it takes as long as there is progress, and fails once no relay has answered for a few seconds.
     */
    suspend fun sync(timeout: Duration? = null) = dispatched { core.sync(timeout?.toJavaDuration()) }

    /**
     * For a phone's background task: syncs for at most [timeout], and returns whether the device became current.
     * One that is off screen then disconnects and holds no file lock, until it is put on screen or online.
     */
    suspend fun syncInBackground(timeout: Duration): Boolean = dispatched { core.syncInBackground(timeout.toJavaDuration()) }

    /** Blocks until the calls made so far are finished, and lets go of the database. Pending writes stay in it. */
    override fun close() = runBlocking { core.shutDown() }

    companion object {
        /** Creates a store on the relays, with a new device of [user] as its first admin. */
        suspend fun create(
            folder: File,
            relays: List<String>,
            schema: String,
            user: String,
            token: String? = null,
            options: Options = Options(),
        ) = opened(folder, options) { Core.create(folder.path, relays, schema, user, token, it) }

        /** Creates a store with the rows of the SQLite file [database], and its schema unless another is given. */
        suspend fun createFrom(
            folder: File,
            relays: List<String>,
            database: File,
            user: String,
            schema: String? = null,
            token: String? = null,
            options: Options = Options(),
        ) = opened(folder, options) { Core.createFrom(folder.path, relays, database.path, user, schema, token, it) }

        /**
         * Enrols a new device with a code, and loads what it may read. If that is cut short, call it again. It refuses
         * a link, unless [expecting] allows one.
         */
        suspend fun join(
            folder: File,
            code: String,
            relays: List<String>? = null,
            options: Options = Options(),
            expecting: ExpectedCode = ExpectedCode.INVITE,
        ) = opened(folder, options) { Core.join(folder.path, code, relays, expecting, it) }

        /**
         * Enrols a new device with an ID token that has the nonce of [beginSignIn]. After `ApprovalNeeded`, show the
         * attempt's approval code, and call it again. [lost] asks for an admin's approval.
         */
        suspend fun signIn(
            folder: File,
            service: String,
            attempt: SignIn,
            token: String,
            lost: Boolean = false,
            options: Options = Options(),
        ) = opened(folder, options) { Core.signIn(folder.path, service, attempt, token, lost, it) }

        /** Opens a device that was created or joined before. It needs no network. */
        suspend fun open(folder: File, options: Options = Options()) =
            opened(folder, options, enrols = false) { Core.open(folder.path, it) }

        /** Cancelling the core's call could lose a device that it has just opened. So that goes on, and is then closed. */
        private suspend fun opened(
            folder: File,
            options: Options,
            enrols: Boolean = true,
            open: suspend (Options) -> Core,
        ): Device {
            val detached = CoroutineScope(SupervisorJob() + Dispatchers.Default)
            val opening = detached.async { open(options.withPlatformKey(folder, enrols)) }
            try {
                return Device(opening.await())
            } catch (cancelled: CancellationException) {
                detached.launch { runCatching { opening.await().shutDown() } }
                throw cancelled
            }
        }
    }
}

/** For the [Events] in a device's [Options]. Each event is emitted once, to whichever collector is first. */
fun Events.asFlow(): Flow<Event> = flow { while (true) emit(dispatched { next() } ?: break) }

/**
 * The call reaches the core on the caller's thread, so that no later call, cancellation or closing overtakes it. It
 * resumes on a pool: with no dispatcher, as in `suspend fun main`, that would be the core's thread, under its locks.
 */
internal suspend fun <T> dispatched(call: suspend () -> T): T = coroutineScope {
    ensureActive()
    async(Dispatchers.Default, CoroutineStart.UNDISPATCHED) { call() }.await()
}

/** For what must be given back: cancelling could otherwise lose it between the core and the caller. */
private suspend fun <T> acquired(call: suspend () -> T): T = withContext(NonCancellable) { dispatched(call) }
