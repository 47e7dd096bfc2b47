package circlestore

/** The row as it was, or null for an insert. */
val FeedChange.before: Row?
    get() = beforeValues?.let(::named)

/** The row as it has become, or null for a delete. */
val FeedChange.after: Row?
    get() = afterValues?.let(::named)

/** What it holds in the rows from before it was added. */
val FeedColumn.earlier: Any?
    get() = fromValue(earlierValue)

private fun FeedChange.named(values: List<Value>): Row = columns.zip(values.map(::fromValue)).toMap()
