// What the SDK does on a phone, with a stand-in for Apple's Keychain and backups. $RELAY names a relay.

import Foundation
import XCTest

@testable import Circlestore

private final class PhoneInMemory: Phone, @unchecked Sendable {
    var excluded: Set<String> = []
    var keys: [String: Data] = [:]
    var isLocked = false

    func excludeFromBackups(_ folder: URL) { excluded.insert(folder.path) }
    func key(named id: String) -> Data? { keys[id] }
    func keep(_ key: Data, as id: String) throws {
        if isLocked { throw POSIXError(.EACCES) }
        keys[id] = key
    }
}

final class PhoneTests: XCTestCase {
    private let phone = PhoneInMemory()
    private let folder = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString).path

    override func tearDown() { try? FileManager.default.removeItem(atPath: folder) }

    /// "ok", or the name of the error.
    private func outcome(on phone: (any Phone)?, _ opening: () async throws -> Device) async -> String {
        do {
            try await Platform.$phone.withValue(phone) { try await opening().close() }
            return "ok"
        } catch {
            return (error as? CirclestoreError)?.name ?? "\(error)"
        }
    }

    private func create(on phone: (any Phone)?, key: Data? = nil) async -> String {
        await outcome(on: phone) {
            try await Device.create(
                folder: folder, relays: [ProcessInfo.processInfo.environment["RELAY"]!],
                schema: "CREATE TABLE note (body TEXT PRIMARY KEY)", user: "Ada", options: Options(key: key))
        }
    }

    private func open(on phone: (any Phone)?, key: Data? = nil) async -> String {
        await outcome(on: phone) { try await Device.open(folder: folder, options: Options(key: key)) }
    }

    func testANewFolderIsEncryptedAndLeftOutOfBackups() async {
        let outcomes = await [open(on: phone), create(on: phone), open(on: phone), open(on: PhoneInMemory())]
        XCTAssertEqual(outcomes, ["NoDevice", "ok", "ok", "WrongKey"])
        XCTAssertEqual(phone.excluded, [folder])
    }

    func testAClearFolderStillOpensAndIsLeftOutOfBackups() async {
        let outcomes = await [create(on: nil), create(on: phone), open(on: phone)]
        XCTAssertEqual(outcomes, ["ok", "DeviceExists", "ok"])
        XCTAssertEqual(phone.excluded, [folder])
        XCTAssertEqual(phone.keys, [:])
    }

    func testTheAppsOwnKeyIsUsedAndNotKept() async {
        let key = Data(repeating: 7, count: 32)
        let outcomes = await [create(on: phone, key: key), open(on: phone), open(on: nil, key: key)]
        XCTAssertEqual(outcomes, ["ok", "WrongKey", "ok"])
    }

    func testAKeyStoreThatFailsLeavesNoDeviceInTheClear() async {
        phone.isLocked = true
        let outcomes = await [create(on: phone), open(on: nil)]
        XCTAssertEqual(outcomes, ["StorageFailed", "NoDevice"])
    }
}
