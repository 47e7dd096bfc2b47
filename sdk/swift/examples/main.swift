import Circlestore

let schema = "CREATE TABLE note (id TEXT PRIMARY KEY DEFAULT (uuid7()), body TEXT)"
let ada = try await Device.create(folder: "ada", relays: ["ws://127.0.0.1:7420"], schema: schema, user: "Ada")

let invitation = try await ada.invite(name: "Bo")
_ = try await ada.saved(id: invitation.id)
let bo = try await Device.join(folder: "bo", code: invitation.code)

try await ada.execute("INSERT INTO note (body) VALUES (?)", ["Slept well"])
try await ada.sync()
try await bo.sync()
print(try await bo.query("SELECT body FROM note"))
await ada.close()
await bo.close()
