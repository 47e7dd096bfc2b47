package circlestore

import java.io.File
import kotlinx.serialization.json.Json
import kotlinx.serialization.json.jsonObject
import kotlinx.serialization.json.jsonPrimitive

/** A real relay: the command line's binary, as a process of its own on a free port. */
class Relay(data: File, vararg flags: String) : AutoCloseable {
    private val process =
        ProcessBuilder(System.getenv("CIRCLESTORE"), "relay", "--json", "--listen", "127.0.0.1:0", "--data", "$data")
            .apply { command().addAll(flags) }
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
    private val greeting = Json.parseToJsonElement(process.inputStream.bufferedReader().readLine())

    val url = greeting.jsonObject.getValue("url").jsonPrimitive.content

    override fun close() {
        process.destroyForcibly().waitFor()
    }
}
