// A device for the conformance scenario. sdk/conformance/README.md says what it speaks.

import Circlestore
import Foundation

struct Statement: Decodable {
    let sql: String
    let parameters: [Tagged]
}

struct Request: Decodable {
    let call: String
    let relays, users: [String]?
    let schema, user, token, code, sql, id, name, circle, ddl, audience, table, file, cursor, service: String?
    let online, onScreen: Bool?
    let parameters, key: [Tagged]?
    let statements: [Statement]?
    let content: Data?
    let offset: UInt64?
}

/// A SQL value as the scenario writes it.
struct Tagged: Decodable, Parameter {
    let sqlValue: Value

    private struct Fields: Decodable {
        let integer: String?
        let real: Double?
        let blob: Data?
    }

    init(from decoder: Decoder) throws {
        let json = try decoder.singleValueContainer()
        if json.decodeNil() {
            sqlValue = .null
        } else if let text = try? json.decode(String.self) {
            sqlValue = .text(text)
        } else {
            let fields = try json.decode(Fields.self)
            sqlValue = fields.integer.map { Int64($0)!.sqlValue } ?? fields.real?.sqlValue ?? fields.blob.sqlValue
        }
    }
}

func json(_ value: Value) -> Any {
    switch value {
    case .null: NSNull()
    case .integer(let number): ["integer": String(number)]
    case .real(let number): ["real": number]
    case .text(let text): text
    case .blob(let bytes): ["blob": bytes.base64EncodedString()]
    }
}

func json(_ arrays: Arrays) -> Any { arrays.rows.map { $0.map(json) } }

func json(_ text: String?) -> Any { text ?? NSNull() }

func told(_ batch: FeedBatch) -> [Any] {
    func named(_ row: Row?) -> Any {
        guard let row else { return NSNull() }
        return row.mapValues { (value: Value) -> Any in json(value) }
    }
    var told: [Any] = [batch.cursor, batch.kind]
    for change in batch.changes { told.append([change.table, named(change.before), named(change.after)] as [Any]) }
    return told
}

final class Agent {
    private let folder = CommandLine.arguments[1]
    private var device: Device!
    private var attempt: SignIn!
    private var live: AsyncThrowingStream<Arrays, Error>.Iterator!

    func answer(_ request: Request) async throws -> Any {
        switch request.call {
        case "create":
            device = try await Device.create(
                folder: folder, relays: request.relays!, schema: request.schema!, user: request.user!,
                token: request.token)
        case "join": device = try await Device.join(folder: folder, code: request.code!)
        case "beginSignIn":
            attempt = beginSignIn()
            return [attempt.nonce, attempt.approvalCode]
        case "signIn":
            device = try await Device.signIn(
                folder: folder, service: request.service!, attempt: attempt, token: request.token!)
        case "approveSignIn": return try await device.approveSignIn(service: request.service!, code: request.code!)
        case "open": device = try await Device.open(folder: folder, options: Options(online: false))
        case "setOnline": try await device.setOnline(online: request.online!)
        case "setOnScreen": try await device.setOnScreen(onScreen: request.onScreen!)
        case "sync": try await device.sync()
        case "query": return json(try await device.queryArrays(request.sql!, request.parameters!))
        case "execute": return json(try await device.execute(request.sql!, request.parameters!).write)
        case "transaction":
            let committed = try await device.transaction { transaction in
                for each in request.statements! { try await transaction.execute(each.sql, each.parameters) }
            }
            return json(committed.write)
        case "watch": live = try await device.watchArrays(request.sql!).makeAsyncIterator()
        case "nextRows": return json(try await live.next()!)
        case "verdict":
            let item = try await device.verdict(id: request.id!)
            return ["state": item.state, "error": json(item.error)]
        case "invite":
            let invitation = try await device.invite(name: request.name!)
            _ = try await device.saved(id: invitation.id)
            return invitation.code
        case "createCircle": return try await device.createCircle(name: request.name!)
        case "addMembers": return try await device.addMembers(circle: request.circle!, users: request.users!)
        case "removeMembers": return try await device.removeMembers(circle: request.circle!, users: request.users!)
        case "migrate": return try await device.migrate(ddl: request.ddl!)
        case "log": return try await log(request).entries.map { [json($0.name), json($0.error)] + $0.changes.map(\.change) }
        case "feed": return try await device.feed(name: request.name!).batches.map(told)
        case "putFile": return try await device.putFileBytes(content: request.content!)
        case "readFile": return try await device.readFile(file: request.file!, offset: request.offset!).base64EncodedString()
        case "files": return try await device.files().map { [$0.file, $0.state, String($0.localBytes)] }
        case "pinFile": try await device.pinFile(file: request.file!)
        case "evictFile": return String(try await device.evictFile(file: request.file!))
        case "ackFeed": try await device.ackFeed(name: request.name!, cursor: request.cursor!)
        case "export": try await device.export(file: request.file!)
        case "digests": return try await device.status().audiences.mapValues { json($0.digest) }
        default: fatalError("there is no call \(request.call)")
        }
        return NSNull()
    }

    func close() async { await device?.close() }

    private func log(_ request: Request) async throws -> Log {
        guard let table = request.table else { return try await device.rosterLog(audience: request.audience!) }
        return try await device.log(table: table, key: request.key!, audience: request.audience!)
    }
}

let agent = Agent()
while let line = readLine() {
    var answer: [String: Any]
    do {
        answer = ["value": try await agent.answer(JSONDecoder().decode(Request.self, from: Data(line.utf8)))]
    } catch let error as CirclestoreError {
        answer = ["error": error.name, "message": error.localizedDescription]
    }
    FileHandle.standardOutput.write(try JSONSerialization.data(withJSONObject: answer) + Data("\n".utf8))
}
await agent.close()
