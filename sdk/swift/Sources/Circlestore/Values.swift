import Foundation

/// A row, by column name.
public typealias Row = [String: Value]

/// What some statements did.
public struct Executed: Sendable {
    /// The rows of the last statement that has any columns.
    public let rows: [Row]
    /// How many rows were inserted, updated or deleted.
    public let changes: UInt64
    /// The write's id in the outbox. Nil if no row changed, and inside a transaction.
    public let write: String?
}

/// What can stand for a `?`.
public protocol Parameter: Sendable {
    var sqlValue: Value { get }
}

extension Value: Parameter { public var sqlValue: Value { self } }
extension Bool: Parameter { public var sqlValue: Value { .integer(self ? 1 : 0) } }
extension Int: Parameter { public var sqlValue: Value { .integer(Int64(self)) } }
extension Int64: Parameter { public var sqlValue: Value { .integer(self) } }
extension Double: Parameter { public var sqlValue: Value { .real(self) } }
extension String: Parameter { public var sqlValue: Value { .text(self) } }
extension Data: Parameter { public var sqlValue: Value { .blob(self) } }
extension Optional: Parameter where Wrapped: Parameter {
    public var sqlValue: Value { self?.sqlValue ?? .null }
}

extension Rows {
    var named: [Row] {
        rows.map { Dictionary(zip(columns, $0), uniquingKeysWith: { _, last in last }) }
    }

    var executed: Executed { Executed(rows: named, changes: changes, write: write) }
}
