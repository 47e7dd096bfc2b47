import circlestore.Device
import java.io.File

suspend fun main() {
    val schema = "CREATE TABLE note (id TEXT PRIMARY KEY DEFAULT (uuid7()), body TEXT)"
    val relays = listOf(System.getenv("RELAY") ?: "ws://127.0.0.1:7420")
    Device.create(File("ada"), relays, schema, user = "Ada").use { ada ->
        val invitation = ada.invite("Bo")
        ada.saved(invitation.id)
        Device.join(File("bo"), invitation.code).use { bo ->
            ada.execute("INSERT INTO note (body) VALUES (?)", "Slept well")
            ada.sync()
            bo.sync()
            println(bo.query("SELECT body FROM note"))
        }
    }
}
