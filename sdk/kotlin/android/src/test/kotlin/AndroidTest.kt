package circlestore.android

import android.app.Activity
import android.util.Log
import circlestore.*
import java.io.File
import java.net.URI
import kotlin.test.*
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.first
import org.junit.runner.RunWith
import org.robolectric.Robolectric
import org.robolectric.RobolectricTestRunner
import org.robolectric.RuntimeEnvironment
import org.robolectric.annotation.Config
import org.robolectric.shadows.ShadowLog

private const val SCHEMA =
    "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id INTEGER, body TEXT, PRIMARY KEY (circle, id))"

@RunWith(RobolectricTestRunner::class)
@Config(sdk = [34], manifest = Config.NONE)
class AndroidTest {
    private val application = RuntimeEnvironment.getApplication()
    private val keystore = KeystoreInMemory()

    /** The test stays on Android's main thread. */
    private fun withDevice(options: Options = Options(), test: suspend CoroutineScope.(Device, Relay) -> Unit) =
        runBlocking {
            Relay(application.cacheDir.resolve("relay")).use { relay ->
                val folder = application.circlestoreFolder()
                Device.create(folder, listOf(relay.url), SCHEMA, "Ada", options = options).use { ada ->
                    withTimeout(3.minutes) { test(ada, relay) }
                }
            }
        }

    private suspend fun Relay.awaitDevicesOffScreen(count: Int) {
        val metrics = URI(url.replace("ws:", "http:")).resolve("/metrics").toURL()
        while ("circlestore_resting_devices $count" !in metrics.readText().lines()) delay(20)
    }

    private fun File.shows(text: String): Boolean = walk().any { it.isFile && text in it.readText(Charsets.ISO_8859_1) }

    private suspend fun Device.code(): String = invite("Bo").also { saved(it.id) }.code

    @Test
    fun `a folder is encrypted by default, and opens only while the Keystore has its key`() = withDevice { ada, _ ->
        val folder = application.circlestoreFolder()
        ada.execute("INSERT INTO note VALUES (?, 1, 'Slept well')", ada.createCircle("Night shift"))
        Device.join(application.circlestoreFolder("bo"), ada.code()).close()
        ada.close()
        assertFalse(application.noBackupFilesDir.shows("Slept well") || application.noBackupFilesDir.shows("CREATE"))
        Device.open(folder).use { assertEquals(1, it.query("SELECT * FROM note").size) }
        keystore.secrets.clear()
        assertFailsWith<CirclestoreException.WrongKey> { Device.open(folder) }
    }

    @Test
    fun `a folder that was made in the clear still opens, wherever it is`() = withDevice { _, relay ->
        val folder = application.filesDir.resolve("old")
        Core.create(folder.path, listOf(relay.url), SCHEMA, "Cy", null, Options()).shutDown()
        assertTrue(folder.shows("CREATE"))
        assertFailsWith<CirclestoreException.DeviceExists> { Device.create(folder, listOf(relay.url), SCHEMA, "Cy") }
        Device.open(folder).use { it.sync() }
    }

    @Test
    fun `no device is made in a folder that is backed up, or while the Keystore fails`() = withDevice { ada, _ ->
        val code = ada.code()
        val folder = application.circlestoreFolder("bo")
        assertFailsWith<CirclestoreException.BadArgument> { Device.join(application.filesDir.resolve("bo"), code) }
        keystore.isFailing = true
        assertFailsWith<CirclestoreException.StorageFailed> { Device.join(folder, code) }
        assertFailsWith<CirclestoreException.NoDevice> { Device.open(folder) }
        keystore.isFailing = false
        Device.join(folder, code).close()
    }

    @Test
    fun `encrypted devices sync a private row from folders that backups leave out`() =
        withDevice(Options(key = ByteArray(32) { 7 })) { ada, _ ->
            val invitation = ada.invite("Bo").also { ada.saved(it.id) }
            val options = Options(key = ByteArray(32) { 8 })
            Device.join(application.circlestoreFolder("bo"), invitation.code, options = options).use { bo ->
                ada.sync()
                val circle = ada.createCircle("Night shift")
                ada.addMembers(circle, listOf("Bo"))
                ada.execute("INSERT INTO note VALUES (?, 1, 'Slept well')", circle)
                val rows = bo.watch("SELECT body FROM note").first { it.isNotEmpty() }
                assertEquals(listOf(mapOf("body" to "Slept well")), rows)
            }
            assertTrue(application.noBackupFilesDir.walk().any { it.isFile })
            assertFalse(application.filesDir.walk().any { it.isFile })
        }

    @Test
    fun `the relay hears when the last activity leaves the screen and when one returns`() = withDevice { ada, relay ->
        val screen = Screen(application)
        val following = launch { screen.follow(ada) }
        relay.awaitDevicesOffScreen(1)
        val (first, second) = List(2) { Robolectric.buildActivity(Activity::class.java).setup() }
        relay.awaitDevicesOffScreen(0)
        second.recreate()
        listOf(first, second).forEach { it.pause().stop() }
        relay.awaitDevicesOffScreen(1)
        first.restart()
        relay.awaitDevicesOffScreen(0)
        following.cancel()
    }

    @Test
    fun `the diagnostic log reaches Logcat`() {
        val events = Events()
        withDevice(Options(logLevel = LogLevel.INFO, events = events)) { _, _ ->
            val logging = launch { events.asFlow().logToLogcat() }
            while (ShadowLog.getLogsForTag("Circlestore").none { it.type == Log.INFO }) delay(20)
            logging.cancel()
        }
    }
}
