/// One device's copy of a store. The calls that take no SQL values are generated as they are.
public typealias Device = Core

/// An open transaction. It sees its own changes; references are checked when it commits.
public struct Transaction: Sendable {
    let core: CoreTransaction

    /// Runs one or more statements.
    @discardableResult
    public func execute(_ sql: String, _ parameters: [any Parameter] = []) async throws -> Executed {
        try await core.step(sql: sql, parameters: parameters.map(\.sqlValue)).executed
    }

    /// Runs one or more statements, and returns only the rows.
    public func query(_ sql: String, _ parameters: [any Parameter] = []) async throws -> [Row] {
        try await execute(sql, parameters).rows
    }

    /// As `query`, with each row as an array.
    public func queryArrays(_ sql: String, _ parameters: [any Parameter] = []) async throws -> Arrays {
        try await core.step(sql: sql, parameters: parameters.map(\.sqlValue)).arrays
    }
}

extension Core {
    /// Reads the confirmed rows, with this device's undecided writes on top.
    public func query(_ sql: String, _ parameters: [any Parameter] = []) async throws -> [Row] {
        try await queryValues(sql: sql, parameters: parameters.map(\.sqlValue)).named
    }

    /// As `query`, with each row as an array.
    public func queryArrays(_ sql: String, _ parameters: [any Parameter] = []) async throws -> Arrays {
        try await queryValues(sql: sql, parameters: parameters.map(\.sqlValue)).arrays
    }

    /// Runs one or more statements as one write, which is durable on this device when the call returns.
    @discardableResult
    public func execute(_ sql: String, _ parameters: [any Parameter] = []) async throws -> Executed {
        try await executeValues(sql: sql, parameters: parameters.map(\.sqlValue)).executed
    }

    /// Runs `work` as one write, or changes nothing if it throws. The device is locked meanwhile.
    @discardableResult
    public func transaction<T>(
        strict: Bool = false, _ work: (Transaction) async throws -> T
    ) async throws -> (value: T, write: String?) {
        let opened = try await begin(strict: strict)
        defer { opened.rollBack() }
        let value = try await work(Transaction(core: opened))
        return (value, try await opened.commit())
    }

    /// The query's rows, and the latest again whenever they change, until the device is closed.
    public func watch(
        _ sql: String, _ parameters: [any Parameter] = []
    ) async throws -> AsyncThrowingStream<[Row], Error> {
        let live = try await watchValues(sql: sql, parameters: parameters.map(\.sqlValue))
        return AsyncThrowingStream {
            // A generated call does not notice that its task was cancelled.
            try await withTaskCancellationHandler { try await live.next()?.named } onCancel: { live.cancel() }
        }
    }

    /// As `watch`, with each row as an array.
    public func watchArrays(
        _ sql: String, _ parameters: [any Parameter] = []
    ) async throws -> AsyncThrowingStream<Arrays, Error> {
        let live = try await watchValues(sql: sql, parameters: parameters.map(\.sqlValue))
        return AsyncThrowingStream {
            try await withTaskCancellationHandler { try await live.next()?.arrays } onCancel: { live.cancel() }
        }
    }

    /// The rows of `circlestore_conflicts`: what lost or was set aside and is not resolved yet, oldest first.
    public func conflicts() async throws -> [Row] { try await conflictValues().named }

    /// The rows of `circlestore_outbox`: this device's writes and membership changes, oldest first.
    public func outbox() async throws -> [Row] { try await outboxValues().named }

    /// Moves a row and its descendants to another audience. `key` is its primary key without the audience.
    @discardableResult
    public func moveRow(table: String, key: [any Parameter], from: String, to: String) async throws -> String {
        try await moveRowValues(table: table, key: key.map(\.sqlValue), source: from, destination: to)
    }

    /// Asks a relay who changed an audience's rows, a table's or one row, as far as this device has synced.
    public func log(
        table: String? = nil, key: [any Parameter] = [], audience: String = "store", after: UInt64? = nil,
        limit: UInt32 = 1000
    ) async throws -> Log {
        try await logValues(audience: audience, table: table, key: key.map(\.sqlValue), after: after, limit: limit)
    }

    /// Writes all that the device shows to a new SQLite file, which is not encrypted. Returns its position.
    @discardableResult
    public func export(file: String) async throws -> UInt64 { try await exportTo(file: file) }

    /// Finishes the calls made so far, and lets go of the database. Pending writes stay in it.
    public func close() async { await shutDown() }
}

extension Events {
    /// The events until the device is closed. Cancelling takes effect at the next one.
    public var stream: AsyncStream<Event> { AsyncStream { await self.next() } }
}

extension CirclestoreError {
    /// The error's name, which is the same in every SDK.
    public var name: String { Mirror(reflecting: self).children.first?.label ?? "Unlisted" }
}
