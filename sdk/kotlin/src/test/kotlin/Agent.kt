package circlestore

import java.io.File
import java.util.Base64
import kotlin.time.DurationUnit
import kotlin.time.measureTime
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.channels.ReceiveChannel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.produceIn
import kotlinx.serialization.json.*

/** A device for the conformance scenario. sdk/conformance/README.md says what it speaks. */
private class Agent(val folder: File, val scope: CoroutineScope) {
    var opened: Device? = null
    val device get() = opened!!
    lateinit var live: ReceiveChannel<RowArrays>

    suspend fun answer(request: JsonObject): Any? {
        with(request) {
            when (val call = text("call")) {
                "create" -> opened = Device.create(folder, texts("relays"), text("schema"), text("user"), token())
                "join" -> opened = Device.join(folder, text("code"))
                "beginSignIn" -> return beginSignIn().also { attempt = it }.run { listOf(nonce, approvalCode) }
                "signIn" -> opened = Device.signIn(folder, text("service"), attempt, text("token"))
                "approveSignIn" -> return device.approveSignIn(text("service"), text("code"))
                "open" -> opened = Device.open(folder, Options(online = false))
                "setOnline" -> device.setOnline(text("online").toBooleanStrict())
                "setOnScreen" -> device.setOnScreen(text("onScreen").toBooleanStrict())
                "sync" -> device.sync()
                "query" -> return table(device.queryArrays(text("sql"), *parameters()))
                "execute" -> return device.execute(text("sql"), *parameters()).write
                "transaction" -> return transact(getValue("statements").jsonArray.map { it.jsonObject })
                "watch" -> live = device.watchArrays(text("sql")).produceIn(scope)
                "nextRows" -> return table(live.receive())
                "verdict" -> return device.verdict(text("id")).run { mapOf("state" to state, "error" to error) }
                "invite" -> return device.invite(text("name")).also { device.saved(it.id) }.code
                "createCircle" -> return device.createCircle(text("name"))
                "addMembers" -> return device.addMembers(text("circle"), texts("users"))
                "removeMembers" -> return device.removeMembers(text("circle"), texts("users"))
                "migrate" -> return device.migrate(text("ddl"))
                "log" -> return log(request).entries.map { listOf(it.name, it.error) + it.changes.map { it.change } }
                "feed" -> return device.feed(text("name")).batches.map { listOf(it.cursor, it.kind) + it.changes.map(::told) }
                "putFile" -> return device.putFile(Base64.getDecoder().decode(text("content")))
                "readFile" ->
                    return Base64.getEncoder().encodeToString(device.readFile(text("file"), text("offset").toULong()))
                "files" -> return device.files().map { listOf(it.file, it.state, it.localBytes.toString()) }
                "pinFile" -> device.pinFile(text("file"))
                "evictFile" -> return device.evictFile(text("file")).toString()
                "ackFeed" -> device.ackFeed(text("name"), text("cursor"))
                "export" -> device.export(File(text("file")))
                "digests" -> return device.status().audiences.mapValues { it.value.digest }
                "timeCommits" -> return timeCommits(text("sql"), text("count").toInt())
                // Loads the native library, which the other agents do as they start.
                "ready" -> Events().close()
                else -> error("there is no call $call")
            }
        }
        return null
    }

    private lateinit var attempt: SignIn

    private suspend fun log(request: JsonObject) =
        if ("table" !in request) device.rosterLog(request.text("audience"))
        else device.log(request.text("table"), *request.parameters("key"), audience = request.text("audience"))

    private suspend fun transact(statements: List<JsonObject>) =
        device.transaction { for (each in statements) execute(each.text("sql"), *each.parameters()) }.write

    private suspend fun timeCommits(sql: String, count: Int): List<Double> {
        device.setOnline(false)
        return List(count) { measureTime { device.execute(sql, "$it") }.toDouble(DurationUnit.MILLISECONDS) }
    }
}

private fun JsonObject.text(field: String) = getValue(field).jsonPrimitive.content

private fun JsonObject.texts(field: String) = getValue(field).jsonArray.map { it.jsonPrimitive.content }

private fun JsonObject.token() = get("token")?.jsonPrimitive?.content

private fun JsonObject.parameters(field: String = "parameters") =
    getValue(field).jsonArray.map(::untagged).toTypedArray()

private fun untagged(value: JsonElement): Any? =
    when {
        value !is JsonObject -> value.jsonPrimitive.contentOrNull
        "integer" in value -> value.text("integer").toLong()
        "real" in value -> value.text("real").toDouble()
        else -> Base64.getDecoder().decode(value.text("blob"))
    }

private fun tagged(value: Any?) =
    when (value) {
        is Long -> mapOf("integer" to "$value")
        is Double -> mapOf("real" to value)
        is ByteArray -> mapOf("blob" to Base64.getEncoder().encodeToString(value))
        else -> value
    }

private fun table(arrays: RowArrays) = arrays.rows.map { it.map(::tagged) }

private fun told(change: FeedChange): List<Any?> =
    listOf(change.table) + listOf(change.before, change.after).map { row -> row?.mapValues { tagged(it.value) } }

private fun json(value: Any?): JsonElement =
    when (value) {
        is Map<*, *> -> JsonObject(value.entries.associate { "${it.key}" to json(it.value) })
        is List<*> -> JsonArray(value.map(::json))
        is Number -> JsonPrimitive(value)
        else -> JsonPrimitive(value as String?)
    }

suspend fun main(arguments: Array<String>) {
    coroutineScope {
        val agent = Agent(File(arguments.single()), this)
        for (line in generateSequence(::readlnOrNull)) {
            try {
                println(json(mapOf("value" to agent.answer(Json.parseToJsonElement(line).jsonObject))))
            } catch (error: CirclestoreException) {
                println(json(mapOf("error" to error.name, "message" to error.message)))
            }
        }
        coroutineContext.cancelChildren()
        agent.opened?.close()
    }
}
