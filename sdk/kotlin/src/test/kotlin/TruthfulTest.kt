package circlestore

import java.io.File
import kotlin.test.*
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.*
import org.junit.jupiter.api.io.TempDir

private const val SCHEMA = "CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB)"
private const val ADD = "INSERT INTO item VALUES (?, ?)"

/** No call says saved, committed or revoked when it is not so. */
class TruthfulTest {
    @TempDir lateinit var folder: File

    private fun withDevice(options: Options = Options(), test: suspend CoroutineScope.(Device) -> Unit) = runBlocking {
        Relay(folder.resolve("relay"), "--user-write-bytes-per-day", "2000").use { relay ->
            Device.create(folder.resolve("ada"), listOf(relay.url), SCHEMA, "Ada", options = options).use { ada ->
                withTimeout(3.minutes) { test(ada) }
            }
        }
    }

    private suspend fun Device.codeFor(name: String) = invite(name).also { saved(it.id) }.code

    private suspend fun Device.names() = query("SELECT name FROM item ORDER BY name").map { it["name"] }

    @Test
    fun `a write that a budget holds back is neither saved nor decided`() = withDevice { ada ->
        Device.join(folder.resolve("bo"), ada.codeFor("Bo")).use { bo ->
            bo.verdict(bo.execute(ADD, "large", ByteArray(4000)).write!!)
            val write = bo.execute(ADD, "masks", 1).write!!
            while (!bo.status().overBudget) delay(20)
            assertNull(withTimeoutOrNull(500) { bo.saved(write) })
            assertNull(withTimeoutOrNull(500) { bo.verdict(write) })
        }
    }

    @Test
    fun `a delete that quotes a column which has been renamed fails, and deletes nothing`() = withDevice { ada ->
        ada.execute(ADD, "gloves", 1)
        ada.verdict(ada.migrate("ALTER TABLE item RENAME COLUMN value TO amount"))
        assertFailsWith<CirclestoreException> { ada.execute("DELETE FROM item WHERE \"value\" <> 1") }
        assertEquals(listOf("gloves"), ada.names())
    }

    @Test
    fun `a read does not wait for another connection's transaction`() = withDevice { ada ->
        Device.open(folder.resolve("ada")).use { other ->
            ada.transaction {
                execute(ADD, "gloves", 1)
                assertEquals(listOf(), other.names())
            }
            assertEquals(listOf("gloves"), other.names())
        }
    }

    @Test
    fun `one thread's writes all happen, in its order, although their waits are cancelled`() = withDevice { ada ->
        ada.execute(ADD, "log", "")
        repeat(200) {
            launch(start = CoroutineStart.UNDISPATCHED) { ada.execute("UPDATE item SET value = value || ?", "$it ") }
                .cancel()
        }
        assertEquals(List(200) { "$it " }.joinToString(""), ada.query("SELECT value FROM item").single()["value"])
    }

    @Test
    fun `a revocation of nobody is refused`() = withDevice { ada ->
        assertFailsWith<CirclestoreException> { ada.revoke() }
    }

    @Test
    fun `a device joins although one of its circles still waits for a key`() = withDevice { ada ->
        ada.limitCircleCreators(false)
        val codes = listOf("Bo", "Cy").map { ada.codeFor(it) }
        val (circle, pass) =
            Device.join(folder.resolve("bo"), codes[0]).use { bo ->
                val circle = bo.createCircle("Nights")
                bo.verdict(bo.addMembers(circle, listOf("Cy")))
                val pass = bo.passFor("Cy")
                // This replaces the key that the pass carries.
                bo.verdict(bo.addMembers(circle, listOf("Ada")))
                bo.verdict(bo.removeMembers(circle, listOf("Ada")))
                bo.sync()
                circle to pass
            }
        val link =
            Device.join(folder.resolve("cy"), codes[1]).use { cy ->
                cy.verdict(cy.enterWith(pass))
                cy.link().also { cy.saved(it.id) }
            }
        Device.join(folder.resolve("tablet"), link.code, expecting = ExpectedCode.LINK).use { tablet ->
            assertContains(tablet.status().audiences, circle)
        }
    }

    @Test
    fun `an app can salvage the whole commits of its damaged encrypted folder`() {
        val options = Options(key = ByteArray(32), online = false)
        withDevice(options) { it.execute(ADD, "whole", 1) }
        val file = folder.resolve("ada/circlestore.db.pages")
        runBlocking {
            val names = mutableListOf("whole")
            var lastCommit: Int
            // A commit that is followed by a block of parity would be rebuilt, so the last must have none.
            do {
                names += "whole ${names.size}"
                lastCommit =
                    Device.open(file.parentFile, options).use { ada ->
                        file.length().toInt().also { ada.execute(ADD, names.last(), 1) }
                    }
            } while (file.length() - lastCommit > 4096)
            file.writeBytes(file.readBytes().also { it[lastCommit] = it[lastCommit].inc() })
            // The parity of the last blocks starts here.
            file.writeBytes(file.readBytes().also { it[8256] = it[8256].inc() })
            assertFailsWith<CirclestoreException.DatabaseDamaged> { Device.open(file.parentFile, options) }
            Device.open(file.parentFile, options.copy(salvage = true)).use {
                assertEquals(names.dropLast(1), it.names())
            }
        }
    }
}
