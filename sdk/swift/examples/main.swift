import Circlestore
import Foundation

let relay = ProcessInfo.processInfo.environment["RELAY"] ?? "ws://127.0.0.1:7420"
let schema = "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id INTEGER, body TEXT, PRIMARY KEY (circle, id))"
let ada = try await Device.create(folder: "ada", relays: [relay], schema: schema, user: "Ada")

let invitation = try await ada.invite(name: "Bo")
_ = try await ada.saved(id: invitation.id)
let bo = try await Device.join(folder: "bo", code: invitation.code)
try await ada.sync()  // Ada learns that Bo has joined.

let circle = try await ada.createCircle(name: "Night shift")
try await ada.execute("INSERT INTO note VALUES (?, 1, ?)", [circle, "Slept well"])
_ = try await ada.addMembers(circle: circle, users: ["Bo"])  // Without this, Bo sees no note.
try await ada.sync()
try await bo.sync()
print(try await bo.query("SELECT body FROM note"))
await ada.close()
await bo.close()
