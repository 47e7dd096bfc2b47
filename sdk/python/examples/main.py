import os

from circlestore import Device

schema = "CREATE TABLE note (id TEXT PRIMARY KEY DEFAULT (uuid7()), body TEXT)"
relays = [os.environ.get("RELAY", "ws://127.0.0.1:7420")]

with Device.create("ada", relays=relays, schema=schema, user="Ada") as ada:
    invitation = ada.invite("Bo")
    ada.saved(invitation.id)
    with Device.join("bo", invitation.code) as bo:
        ada.execute("INSERT INTO note (body) VALUES (?)", ["Slept well"])
        ada.sync()
        bo.sync()
        print(bo.query("SELECT body FROM note"))
