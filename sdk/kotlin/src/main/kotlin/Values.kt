package circlestore

/**
 * A row, by column name. A value is null, a `Long`, a `Double`, a `String` or a `ByteArray`. A name that repeats gets
 * `:1`, `:2` and so on, so that no column is lost.
 */
typealias Row = Map<String, Any?>

/** Rows as lists of values, in the order of [columns], whose names are as SQLite gives them and may repeat. */
data class RowArrays(val columns: List<String>, val rows: List<List<Any?>>)

/**
 * What some statements did. [write] is the id in the outbox: null if no row changed, and inside a transaction. [arrays]
 * has the same rows as [rows], in the order of [columns]. [lastInsertRowid] is the `INTEGER PRIMARY KEY` of the last row
 * that these statements inserted.
 */
data class Executed(
    val rows: List<Row>,
    val changes: Long,
    val write: String?,
    val columns: List<String>,
    val arrays: List<List<Any?>>,
    val lastInsertRowid: Long?,
)

/** The same word as in Rust and on the command line. Each is a subclass too. */
val CirclestoreException.name: String
    get() = javaClass.simpleName

internal fun Array<out Any?>.toValues(): List<Value> = map(::toValue)

internal fun Rows.toRows(): List<Row> = rows.map { row -> keys.zip(row.map(::fromValue)).toMap() }

internal fun Rows.toArrays() = RowArrays(columns, rows.map { it.map(::fromValue) })

internal fun Rows.toExecuted() = Executed(toRows(), changes.toLong(), write, columns, toArrays().rows, lastInsertRowid)

private fun toValue(parameter: Any?): Value =
    when (parameter) {
        null -> Value.Null
        is Boolean -> Value.Integer(if (parameter) 1 else 0)
        is Long, is Int, is Short, is Byte -> Value.Integer((parameter as Number).toLong())
        is Float -> toValue(parameter.toDouble())
        // SQLite would store NaN as NULL.
        is Double -> if (parameter.isNaN()) refuse(parameter) else Value.Real(parameter)
        is String -> Value.Text(parameter)
        is ByteArray -> Value.Blob(parameter)
        else -> refuse(parameter)
    }

private fun refuse(parameter: Any): Nothing =
    throw CirclestoreException.BadArgument("SQL has no value for $parameter; correct the call")

internal fun fromValue(value: Value): Any? =
    when (value) {
        is Value.Null -> null
        is Value.Integer -> value.v1
        is Value.Real -> value.v1
        is Value.Text -> value.v1
        is Value.Blob -> value.v1
    }
