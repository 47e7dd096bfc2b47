extension FeedChange {
    /// The row as it was, or nil for an insert.
    public var before: Row? { beforeValues.map(named) }

    /// The row as it has become, or nil for a delete.
    public var after: Row? { afterValues.map(named) }

    private func named(_ values: [Value]) -> Row {
        Rows(columns: columns, keys: columns, rows: [values], changes: 0, lastInsertRowid: nil, write: nil).named[0]
    }
}

extension FeedColumn {
    /// What it holds in the rows from before it was added.
    public var earlier: Value { earlierValue }
}
