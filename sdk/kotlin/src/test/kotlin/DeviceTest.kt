package circlestore

import java.io.File
import kotlin.test.*
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import org.junit.jupiter.api.io.TempDir

private const val SCHEMA = "CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB)"
private const val ADD = "INSERT INTO item VALUES (?, ?)"

class DeviceTest {
    @TempDir lateinit var folder: File

    private fun withDevice(test: suspend CoroutineScope.(Device) -> Unit) = runBlocking {
        Relay(folder.resolve("relay")).use { relay ->
            Device.create(folder.resolve("ada"), listOf(relay.url), SCHEMA, "Ada").use { ada ->
                withTimeout(3.minutes) { test(ada) }
            }
        }
    }

    private suspend fun Device.enrol(name: String, options: Options = Options()): Device {
        val invitation = invite(name, validFor = 10.minutes).also { saved(it.id) }
        return Device.join(folder.resolve(name), invitation.code, options = options)
    }

    @Test
    fun `values come back with their type, and one that SQL cannot hold is refused`() = withDevice { ada ->
        suspend fun echo(value: Any?) = ada.query("SELECT ? AS value", value).single()["value"]
        for (value in listOf(null, Long.MAX_VALUE, Long.MIN_VALUE, 1.0, Double.NEGATIVE_INFINITY, "", "a\u0000🩺")) {
            assertEquals(value, echo(value))
        }
        assertContentEquals(byteArrayOf(0, -1), echo(byteArrayOf(0, -1)) as ByteArray)
        assertEquals(listOf(1L, 7L), listOf(echo(true), echo(7)))
        for (value in listOf(Double.NaN, Any())) assertFailsWith<CirclestoreException.BadArgument> { echo(value) }
    }

    @Test
    fun `no form of a row loses a column`() = withDevice { ada ->
        val sql = "SELECT 1 AS a, 2 AS a, 3 AS 'a:1'"
        val done = ada.execute(sql)
        for (rows in listOf(done.rows, ada.query(sql), ada.watch(sql).first(), ada.transaction { query(sql) }.value)) {
            assertEquals(listOf(mapOf("a" to 1L, "a:2" to 2L, "a:1" to 3L)), rows)
        }
        val inTransaction = ada.transaction { queryArrays(sql) }.value
        val executed = RowArrays(done.columns, done.arrays)
        for (arrays in listOf(executed, ada.queryArrays(sql), ada.watchArrays(sql).first(), inTransaction)) {
            assertEquals(RowArrays(listOf("a", "a", "a:1"), listOf(listOf(1L, 2L, 3L))), arrays)
        }
    }

    @Test
    fun `an insert tells the key that it gave`() = withDevice { ada ->
        ada.verdict(ada.migrate("CREATE TABLE patient (id INTEGER PRIMARY KEY)"))
        val done = ada.execute("INSERT INTO patient DEFAULT VALUES RETURNING id")
        assertEquals(listOf(listOf(done.lastInsertRowid)), done.arrays)
    }

    @Test
    fun `old rows are retired, queried and restored`() = withDevice { ada ->
        ada.verdict(ada.migrate("CREATE TABLE shift (day TEXT PRIMARY KEY) /* keep: 9 days by day */"))
        ada.execute("INSERT INTO shift VALUES ('2020-03-01'), ('2020-04-01'), (date())")
        var told = 0L
        ada.retire { done, _ -> told = done }
        assertEquals(2L to 1, told to ada.query("SELECT * FROM shift").size)
        assertEquals(listOf(mapOf("day" to "2020-03-01")), ada.queryArchives("SELECT * FROM shift", to = "2020-03-31"))
        ada.restoreArchive(ada.query("SELECT id FROM circlestore_archives").single()["id"] as String)
        assertEquals(3, ada.query("SELECT * FROM shift").size)
    }

    @Test
    fun `every call of the TypeScript SDK is here`() {
        val declaration = Regex("""^  (?:async )?(?!constructor)(\w+)[(<]""", RegexOption.MULTILINE)
        val calls = declaration.findAll(File("../typescript/src/device.ts").readText()).map { it.groupValues[1] }
        // The compiler adds a suffix to the name of a method that takes a Duration.
        val methods = Device::class.java.methods.map { it.name.substringBefore('-') }
        assertContains(calls, "addMembers")
        assertEquals(setOf(), calls.toSet() - methods.toSet())
    }

    @Test
    fun `a cancelled transaction changes nothing`() = withDevice { ada ->
        launch {
            ada.transaction {
                execute(ADD, "gloves", 1)
                cancel()
            }
        }.join()
        assertEquals(listOf(), ada.query("SELECT * FROM item"))
    }

    @Test
    fun `many concurrent transactions take turns, and another device's flow comes to show them`() = withDevice { ada ->
        ada.execute(ADD, "count", 0)
        ada.enrol("Bo").use { bo ->
            repeat(200) {
                launch(Dispatchers.Default) {
                    ada.transaction {
                        execute("UPDATE item SET value = ?", query("SELECT value FROM item")[0]["value"] as Long + 1)
                    }
                }
            }
            bo.watch("SELECT value FROM item").first { it.single()["value"] == 200L }
        }
    }

    @Test
    fun `a wait can time out and be taken up again`() = withDevice { ada ->
        ada.setOnline(false)
        val write = ada.execute(ADD, "gloves", 1).write!!
        assertNull(withTimeoutOrNull(100) { ada.saved(write) })
        ada.setOnline(true)
        assertEquals("applied", ada.verdict(write).state)
    }

    @Test
    fun `a circle's last member leaves only with destroy`() = withDevice { ada ->
        val circle = ada.createCircle("Solo")
        assertFailsWith<CirclestoreException.WouldDestroy> { ada.leaveCircle(circle) }
        assertEquals("applied", ada.verdict(ada.leaveCircle(circle, destroy = true)).state)
    }

    @Test
    fun `a paper key brings back the only admin after her device is revoked`() = withDevice { ada ->
        val paper = ada.paperKey()
        ada.saved(ada.revoke(devices = listOf(ada.identity.id)))
        Device.join(folder.resolve("new"), paper.code, expecting = ExpectedCode.PAPER).use { new ->
            assertEquals("applied", new.verdict(new.requireConsent(3)).state)
        }
    }

    @Test
    fun `an admin begins and ends a restart, and a pass that no circle awaits is refused`() = withDevice { ada ->
        assertEquals("applied", ada.verdict(ada.restartStore()).state)
        assertEquals("applied", ada.verdict(ada.endRestart()).state)
        assertFailsWith<CirclestoreException.NotPermitted> { ada.enterWith(ada.passFor(ada.identity.user)) }
    }

    @Test
    fun `a live query that cannot run fails its flow by name`() = withDevice { ada ->
        assertEquals("InvalidSql", assertFailsWith<CirclestoreException> { ada.watch("SELEKT").first() }.name)
    }

    @Test
    fun `a link is refused unless it is expected, and both devices are then listed`() = withDevice { ada ->
        val link = ada.link()
        ada.saved(link.id)
        assertFailsWith<CirclestoreException.WrongKindOfCode> { Device.join(folder.resolve("tablet"), link.code) }
        Device.join(folder.resolve("tablet"), link.code, expecting = ExpectedCode.LINK).use { tablet ->
            assertEquals(listOf(null, ada.identity.id), tablet.devices().map { it.linkedBy })
        }
    }

    @Test
    fun `closing ends the flows, which have the events of the join`() = withDevice { ada ->
        val events = Events()
        val bo = ada.enrol("Bo", Options(events = events))
        assertEquals(listOf(listOf()), bo.watch("SELECT * FROM item").onEach { bo.close() }.toList())
        assertContains(events.asFlow().toList(), Event.ConnectionChanged(Connection.CONNECTED, null))
        assertFailsWith<CirclestoreException.Closed> { bo.status() }
    }
}
