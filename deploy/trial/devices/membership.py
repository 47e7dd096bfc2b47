"""The roles of record.py that come and go: people who need a pass, and members who miss what becomes of them."""
import random, shutil, uuid
from driver import *


def write(device, ward):
    return commit(device, "private", f"INSERT INTO note (circle, token) VALUES ('{ward}', 'TOKEN')")


def notes(device, ward):
    return sorted(it for it, in rows(device, f"SELECT token FROM note WHERE circle = '{ward}'"))


def members(device, ward):
    return rows(device, f"SELECT user, role FROM circlestore_members WHERE audience = '{ward}' ORDER BY 1")


def note_removal(device, ward, before, after):
    waited = waited_for(lambda: rows(device, f"SELECT 1 FROM circlestore_circles WHERE id = '{ward}'") == [])
    note("removed", device, waited=waited, leaked=holds(device, after), purged=waited_for(lambda: not holds(device, before)))


def passes(manager):
    """Puts an invited person in a circle that her admin is not in. She must read nothing until she has shown the manager's pass."""
    strangers_pass = None
    while going():
        guest = "invited" + uuid.uuid4().hex[:8]
        code = insist("ada", "invite", guest)["code"]
        insist(manager, "sync")
        ward = insist(manager, "circle", "create", guest)["id"]
        written = [write(manager, ward)]
        insist(manager, "circle", "add", ward, guest, "extra")
        insist(manager, "sync")
        own_pass = insist(manager, "circle", "pass", guest)["pass"]
        insist(guest, "join", code)
        # Half of the time the key that the pass carries has been replaced before it is used.
        if replaces_key := random.random() < 0.5:
            insist(manager, "circle", "remove", ward, "extra")
        written.append(write(manager, ward))
        insist(manager, "sync")
        insist(guest, "sync")
        refusal = call(guest, "circle", "enter", strangers_pass, expecting="NotPermitted").get("error") if strangers_pass else "NotPermitted"
        note("barred", guest, leaked=any(holds(guest, it) for it in written))
        insist(guest, "circle", "enter", own_pass)
        interrupt(guest, "entering with a pass", ["sync"], within=0.15)
        waited = waited_for(lambda: insist(manager, "sync") and call(guest, "sync", "--timeout", "3", expecting="BadKey") and notes(guest, ward) == sorted(written))
        note("passed", guest, waited=waited, strangers=refusal)
        if not replaces_key:
            insist(manager, "circle", "remove", ward, "extra")
            insist(manager, "sync")
        strangers_pass = own_pass
        shutil.rmtree(folder(guest))
        rest(5)


def absentees(manager):
    """Three members stay away while their circle changes so often that a snapshot is due. One is removed, one revoked, and one has a write to send."""
    while going():
        name = uuid.uuid4().hex[:8]
        gone, shut, back = devices = [it + name for it in ("gone", "shut", "back")]
        for device in devices:
            insist(device, "join", insist("ada", "invite", device)["code"])
        insist(manager, "sync")
        ward = insist(manager, "circle", "create", name)["id"]
        insist(manager, "circle", "add", ward, "b1", *devices)
        written = [write(manager, ward)]
        for device in [manager] + devices:
            insist(device, "sync")
        note("member", manager, saw={it: holds(it, written[0]) for it in (gone, shut)})
        written.append(write(back, ward))
        insist(manager, "circle", "remove", ward, gone)
        insist("ada", "revoke", shut)
        insist("ada", "sync")
        for _ in range(20):
            for verb in ("add", "remove"):
                insist(manager, "sync")
                insist(manager, "circle", verb, ward, "extra")
            written.append(write(manager, ward))
            rest(1)
        insist(manager, "sync")
        rest(15)
        for device in devices:
            interrupt(device, "a return past snapshots", ["sync"], within=0.3)
        insist(gone, "sync")
        waited_for(lambda: call(shut, "sync", expecting="Revoked").get("error") != "RelayUnreachable")
        for device in (gone, shut):
            note_removal(device, ward, written[0], written[-1])
        waited = waited_for(lambda: all(insist(it, "sync") and notes(it, ward) == sorted(written) for it in (back, manager)))
        note("returned", back, waited=waited, members=members(back, ward), expected=members(manager, ward))
        for device in devices:
            shutil.rmtree(folder(device))


def dozer(device):
    """Rests off screen for most of the time, so that its relay may lose power under it, and is then removed from a circle."""
    follow(device, "--background")
    while going():
        ward = insist("ada", "circle", "create", uuid.uuid4().hex)["id"]
        insist("ada", "circle", "add", ward, device)
        before = write("ada", ward)
        insist("ada", "sync")
        insist(device, "sync")
        note("member", "ada", saw={device: holds(device, before)})
        rest(20)
        insist("ada", "circle", "remove", ward, device)
        after = write("ada", ward)
        insist("ada", "sync")
        note_removal(device, ward, before, after)
