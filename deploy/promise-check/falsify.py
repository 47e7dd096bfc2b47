"""Shows that the checker can fail: each function falsifies a true record in one way, and the promise that it names must then be broken."""
from collections import Counter
from datetime import datetime, timedelta

from judge import Judge, Record

LIES = []


def breaks(promise):
    return lambda lie: LIES.append((promise, lie))


def entries(record, wanted):
    return [entry for it in record.of["audit"] for entry in it["entries"] if wanted(entry)]


def lone_write(judge, verdict, shape=None):
    """The position of the last write to the store alone with this verdict."""
    return [position for position, it in judge.log.items() if it["verdicts"] == {"store": verdict}
            and "saw" in judge.items[it["id"]] and shape in (None, judge.items[it["id"]]["shape"])][-1]


def in_last_view(record, change, user="witness", is_restored=False):
    target = next(it for it in (record.ending if is_restored else record.of)["look"] if it["final"] and it["phone"].startswith(user + "~"))
    true_view = record.view

    def view(look):
        view = true_view(look)
        if look is target:
            change(view)
        return view
    record.view = view


def a_circle(view):
    return max(view.circles, key=lambda it: len(view.rows[it]["tick"]))


def set_outbox(view, was, state, error=None):
    index = max(n for n, it in enumerate(view.outbox) if it[1:3] == ("write", was))
    view.outbox[index] = (*view.outbox[index][:2], state, error, "[]")


@breaks(1)
def a_saved_write_is_not_in_the_log(record, judge):
    position = lone_write(judge, "applied", "transfer")
    for it in record.of["audit"]:
        it["entries"] = [entry for entry in it["entries"] if entry["position"] != position]


@breaks(22)
def a_late_child_goes_to_the_new_row_of_its_parents_key(record: Record, judge: Judge) -> None:
    position = [at for at, it in judge.log.items() if it.get("missed") and list(it["verdicts"].values()) == ["ParentMissing"]][-1]
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "applied"


@breaks(3)
def an_outbox_forgets_an_item(record, _):
    in_last_view(record, lambda view: view.outbox.pop(), "boss")


@breaks(4)
def a_write_applies_twice(record, judge):
    position = lone_write(judge, "applied", "transfer")
    free = next(it for it in range(position, 0, -1) if it not in judge.log)
    record.of["audit"][0]["entries"].append(dict(entries(record, lambda it: it["position"] == position)[0], position=free))


@breaks(5)
def a_conflict_is_dropped(record, _):
    in_last_view(record, lambda view: view.conflicts.pop())


@breaks(7)
def a_write_carries_a_delete_that_no_app_made(record, judge):
    position = lone_write(judge, "applied")
    for entry in entries(record, lambda it: it["position"] == position):
        entry["changes"].append({"change": "delete", "table": "stock", "content": {"id": "none"}})


@breaks(12)
def a_row_misses_a_conversion(record, judge):
    assert judge.model.version
    in_last_view(record, lambda view: view.conversions.update(Counter({("chart", judge.model.version - 1): 1})))


@breaks(16)
def a_local_row_is_lost(record, _):
    assert any(it["phone"].startswith("boss~") and it["id"] and it["shape"] != "first rows" for it in record.of["write"])
    in_last_view(record, lambda view: view.journal.clear(), "boss")


@breaks(19)
def one_value_differs(record, _):
    in_last_view(record, lambda view: view.rows["store"]["stock"]["k7"].update(label="other"))


@breaks(21)
def a_second_claim_wins_too(record, judge):
    position = lone_write(judge, "DuplicateKey")
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "applied"


@breaks(22)
def a_good_write_loses(record, judge):
    position = lone_write(judge, "applied", "transfer")
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "CheckFailed"


@breaks(23)
def an_author_is_told_that_her_applied_write_lost(record, _):
    in_last_view(record, lambda view: set_outbox(view, "applied", "lost", "UniqueTaken"), "boss")


@breaks(24)
def a_rejected_write_is_in_the_log(record, _):
    in_last_view(record, lambda view: set_outbox(view, "applied", "rejected", "AccessLost"), "boss")


@breaks(25)
def two_writes_of_a_device_change_places(record, judge):
    first, second = [it for it in judge.made[next(it for it in judge.phones if it.startswith("boss"))] if it["id"] in judge.positions][-2:]
    swap = {judge.positions[a["id"]][0]: judge.positions[b["id"]][0] for a, b in [(first, second), (second, first)]}
    for entry in entries(record, lambda it: it["position"] in swap):
        entry["position"] = swap[entry["position"]]


@breaks(26)
def a_view_lacks_one_row_of_a_write(record, _):
    in_last_view(record, lambda view: view.rows[a_circle(view)]["tick"].popitem())


@breaks(27)
def a_reference_dangles(record, _):
    in_last_view(record, lambda view: view.rows[a_circle(view)]["note"].update(x={"id": "x", "visit": "none"}))


@breaks(36)
def a_sync_ends_early(record, _):
    [it for it in record.of["sync"] if not it["revoked"]][-1]["position"] //= 2


@breaks(37)
def a_live_query_shows_half_a_transfer(record, _):
    next(it for it in record.watches.values() if it).insert(0, {"rows": [[599, 1]]})


@breaks(43)
def a_device_misses_a_change_of_members(record, _):
    in_last_view(record, lambda view: view.members.pop())


@breaks(44)
def a_write_to_the_store_is_refused_during_a_load(record, _):
    next(it for it in record.of["write"] if it["error"] and it["shape"] == "claim")["error"] = "CircleReloading"


@breaks(45)
def a_write_stays_pending(record, _):
    in_last_view(record, lambda view: set_outbox(view, "applied", "pending"), "boss")


@breaks(48)
def a_removed_member_opens_a_later_write(record, judge):
    phone, aud = next((phone, aud) for phone in judge.phones for aud in judge.audited - {"store"}
                      if judge.periods[aud, judge.user_of(phone)] and not judge.may_read(phone, aud, judge.written[aud][-1]))
    position = judge.written[aud][-1]
    record.events[phone].append({"event": "decided", "position": position, "id": judge.log[position]["id"], "verdicts": {aud: judge.log[position]["verdicts"][aud]}})


@breaks(49)
def the_admins_files_hold_a_circles_row(record, judge):
    next(it for it in record.of["search"] if it["phone"] == judge.admin)["found"].append([min(judge.audited), "boss"])


@breaks(90)
def a_key_update_leaves_its_old_row(record, judge):
    position = [position for position, it in judge.log.items() if judge.items[it["id"]]["shape"] == "new key" and any(change[0] == "delete" for part in it["parts"].values() for change in part)][-1]
    for entry in entries(record, lambda it: it["position"] == position):
        entry["changes"] = [it for it in entry["changes"] if it["change"] != "delete"]


@breaks(49)
def a_circle_is_read_without_its_pass(record, judge):
    user, aud = next((entry["name"], it["aud"]) for it in record.of["roster"] for entry in it["entries"] if entry["changes"][0]["change"] == "enter"
                     and len(judge.periods[it["aud"], entry["user"]]) == 1
                     and any(judge.phones[look["phone"]]["user"] == entry["name"] and look["circles"].get(it["aud"]) == "ready" for look in judge.of["look"]))
    for it in record.of["roster"]:
        it["entries"] = [entry for entry in it["entries"] if (entry["name"], it["aud"], entry["changes"][0]["change"]) != (user, aud, "enter")]


@breaks(97)
def both_admins_migrations_apply(record, judge):
    position = [position for position, it in judge.log.items() if it["id"] in judge.migrations and it["verdicts"]["store"] != "applied"][-1]
    assert judge.log[position]["verdicts"]["store"] == "SchemaChanged"
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "applied"


@breaks(122)
def a_deleted_row_is_forgotten_early(record, judge):
    assert record.of["settings"][0]["flags"][1] == "7d"
    in_last_view(record, lambda view: view.deletions.pop())


@breaks(10)
def an_undo_applies_after_its_rival(record, judge):
    position = [position for position, it in judge.log.items() if it["verdicts"] == {"store": "AlreadyResolved"} and judge.items[it["id"]]["kind"] == "undo" and "AlreadyResolved" in it["reasons"]][-1]
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "applied"


@breaks(22)
def an_undo_loses_to_no_rival(record, judge):
    assert record.of["settings"][0]["flags"][1] == "7d"
    position = [position for position, it in judge.log.items() if it["verdicts"] == {"store": "applied"} and it["named"]][-1]
    for entry in entries(record, lambda it: it["position"] == position):
        entry["verdict"] = "AlreadyResolved"


def last_restore(judge: Judge, wanted) -> dict:
    return [it for it in judge.log.values() if judge.items[it["id"]]["kind"] in ("restore", "undo") and wanted(it)][-1]


def set_verdicts(record: Record, position: int, cause: str, error: str) -> None:
    for it in record.of["audit"]:
        for entry in [entry for entry in it["entries"] if entry["position"] == position]:
            entry["verdict"] = error if it["aud"] == cause else "AnotherPartLost"


def is_spanning_and_expired(entry: dict) -> bool:
    return len(entry["parts"]) > 1 and entry.get("expired") == ["store"] and not entry["reasons"]


@breaks(22)
def a_spanning_restore_expires_within_the_retention(record: Record, judge: Judge) -> None:
    restore = last_restore(judge, is_spanning_and_expired)
    deleted = datetime.fromisoformat(judge.log[restore["named"]["store"]["position"]]["saved_at"])
    for entry in entries(record, lambda it: it["position"] == restore["position"]):
        entry["saved_at"] = (deleted + timedelta(seconds=7)).isoformat()


@breaks(22)
def a_circles_conflicts_expire(record: Record, judge: Judge) -> None:
    restore = last_restore(judge, is_spanning_and_expired)
    set_verdicts(record, restore["position"], min(set(restore["parts"]) - {"store"}), "AlreadyResolved")


@breaks(122)
def a_restore_expires_while_its_rows_stay_listed(record: Record, judge: Judge) -> None:
    restore = last_restore(judge, lambda it: is_spanning_and_expired(it) and judge.undos.as_recorded(judge.items[it["id"]], "store"))
    delete = restore["named"]["store"]["position"]
    listed = next(it for look in record.of["look"] if delete <= look["position"] < restore["position"] for it in record.view(look).deletions if it[:2] == ("store", delete))
    true_view = record.view

    # On all devices, or their disagreeing would give the lie away.
    def view(look: dict):
        view = true_view(look)
        view.deletions += [listed] * (view.position >= restore["position"])
        return view
    record.view = view


@breaks(22)
def a_circles_nulled_reference_expires(record: Record, judge: Judge) -> None:
    def is_late(entry: dict) -> bool:
        saved = datetime.fromisoformat(entry["saved_at"]).timestamp()
        return any(aud != "store" and not judge.is_retained(it["position"], saved) for aud, it in entry["named"].items())
    sets_references = lambda entry: {it[2] for it in judge.items[entry["id"]]["taken"]} == {"update"}
    undo = last_restore(judge, lambda it: "applied" in it["verdicts"].values() and is_late(it) and sets_references(it))
    set_verdicts(record, undo["position"], min(undo["parts"]), "AlreadyResolved")


def lost_insert_beneath_a_restore(record: Record, judge: Judge) -> tuple[dict, dict]:
    """A restore that lost only with one earlier insert, and that insert as the record has it."""
    is_one_insert = lambda ids: len(ids) == 1 and [it[0] for it in judge.items[ids[0]].get("changes", []) if it[1] != "tick"] == ["insert"]
    restore = last_restore(judge, lambda it: judge.items[it["id"]]["kind"] == "restore" and is_one_insert(it.get("builds on", [])))
    return judge.items[restore["id"]], next(it for it in record.of["write"] if it["id"] == restore["builds on"][0])


@breaks(22)
def a_restore_loses_with_the_insert_of_another_row(record: Record, judge: Judge) -> None:
    _, insert = lost_insert_beneath_a_restore(record, judge)
    insert["changes"][0][3]["id"] = "another"


@breaks(22)
def a_restore_loses_with_another_devices_insert(record: Record, judge: Judge) -> None:
    _, insert = lost_insert_beneath_a_restore(record, judge)
    insert["phone"] = judge.admin


@breaks(22)
def a_restore_loses_with_a_later_insert(record: Record, judge: Judge) -> None:
    restore, insert = lost_insert_beneath_a_restore(record, judge)
    insert["t"] = restore["t"] + 0.001


@breaks(22)
def a_restore_loses_with_an_insert_whose_loss_it_had_read(record: Record, judge: Judge) -> None:
    restore, insert = lost_insert_beneath_a_restore(record, judge)
    record.of["sync"].append(dict(record.of["sync"][0], phone=restore["phone"], t=restore["began"] - 0.001, position=judge.positions[insert["id"]][-1]))


@breaks(10)
def an_undo_names_more_rows_than_were_deleted(record: Record, judge: Judge) -> None:
    undo = last_restore(judge, lambda it: it["verdicts"] == {"store": "applied"} and it["named"])
    for entry in entries(record, lambda it: it["position"] == undo["position"]):
        next(it for it in entry["changes"] if it["table"] == "circlestore_deletions")["content"]["rows"] += 100


@breaks(123)
def a_write_is_retried_twice(record, _):
    record.of["retry"].append(dict(next(it for it in record.of["retry"] if it["id"]), id="0" * 16))


@breaks(123)
def a_retry_sets_a_column_that_its_write_had_not(record, judge):
    entry = entries(record, lambda it: "original" in judge.items[it["id"]] and judge.items[it["id"]]["shape"] != "new key")[-1]
    entry["changes"].append({"change": "update", "table": "scan", "content": {"id": "k0", "label": "older"}})


@breaks(124)
def a_retried_key_update_takes_back_a_later_edit(record, judge):
    is_rename = lambda it: [change["change"] for change in it["changes"] if change["table"] == "med"] in (["delete", "insert"], ["insert", "delete"])
    entry = entries(record, lambda it: judge.items[it["id"]]["kind"] == "restore" and it["verdict"] == "applied" and is_rename(it))[-1]
    next(it for it in entry["changes"] if (it["change"], it["table"]) == ("insert", "med"))["content"]["carer"] = "older"


@breaks(126)
def an_add_lets_in_whom_its_device_has_removed_since(record, judge):
    add, removal = next((add, it) for add in judge.items.values() if add["kind"] == "add" and add["id"] in judge.roster_ids and len(add["words"]) == 4
                        for it in judge.later_removals(add["phone"], add, add["words"][3]) if it["id"] in judge.roster_ids)
    for entry in [entry for it in record.of["roster"] for entry in it["entries"] if entry["id"] == add["id"]]:
        entry["position"] = judge.roster_ids[removal["id"]] + 1


@breaks(123)
def a_retry_clears_a_column_that_its_write_had_not(record, judge):
    retries = entries(record, lambda it: "original" in judge.items[it["id"]] and judge.items[it["id"]]["shape"] != "new key")
    next(it for entry in retries for it in entry["changes"] if it["change"] == "update")["content"]["room"] = None


def last_write(judge, shape, wanted):
    """One of the last writes of `--behind` that applied in the end."""
    assert judge.loss
    return next(it for it in judge.loss.writes.values() if it["shape"] in shape and judge.loss.state(it) == ("applied", None) and wanted(it))


def without_ticks(record, item):
    def change(view):
        for tables in view.rows.values():
            tables["tick"] = {key: row for key, row in tables["tick"].items() if f"-{item['token']};" not in row["label"]}
    in_last_view(record, change, is_restored=True)


@breaks(81)
def an_unsent_write_is_gone_after_a_restore(record, judge):
    without_ticks(record, last_write(judge, ("claim", "visit", "task", "dose"), lambda it: it["id"] not in judge.loss.lost_log))


@breaks(81)
def a_write_that_the_admin_had_not_read_does_not_come_back(record, judge):
    is_unread = lambda readers: readers and judge.loss.restarter not in readers
    without_ticks(record, last_write(judge, ("claim", "visit", "task", "dose"), lambda it: is_unread(judge.loss.readers["store", it["token"]])))


@breaks(82)
def a_transfer_counts_twice_after_a_restore(record, judge):
    item = last_write(judge, ("transfer",), lambda it: True)

    def change(view):
        for _, table, _, row in item["changes"][:2]:
            view.rows["store"][table][row["id"]]["balance"] += row["balance"]["add"]
    in_last_view(record, change, is_restored=True)


@breaks(81)
def a_write_comes_back_without_one_of_its_updates(record, judge):
    key = last_write(judge, ("stock",), lambda it: True)["changes"][0][3]["id"]
    in_last_view(record, lambda view: view.rows["store"]["stock"][key].update(judge.loss.base.rows["store"]["stock"][key]), is_restored=True)


def in_last_outbox(record: Record, judge: Judge, state: str, error: str) -> None:
    """Gives another state to a last write of the boss's that applied in several audiences."""
    item = last_write(judge, ("clock in", "two circles", "admit", "guarded", "spend", "chart"), lambda it: it["phone"].startswith("boss~") and it["id"] in judge.loss.lost_log)

    def change(view) -> None:
        view.outbox = [(*it[:2], state, error, f"ztstore-{item['token']};") if it[0] == item["id"] else it for it in view.outbox]
    in_last_view(record, change, "boss", is_restored=True)


@breaks(45)
def a_whole_write_is_called_incomplete(record: Record, judge: Judge) -> None:
    in_last_outbox(record, judge, "unknown", "WriteIncomplete")


@breaks(24)
def a_write_that_the_source_had_is_called_rejected(record: Record, judge: Judge) -> None:
    in_last_outbox(record, judge, "rejected", "AccessLost")


def with_last_batch(record: Record, times: int) -> None:
    """The boss's consumer gets its last write so many times."""
    true_batches = record.batches
    target, index = [(it, n) for it in record.of["feed"] if it["phone"].startswith("boss~") for n, batch in enumerate(true_batches(it)) if batch["kind"] == "write" and batch["changes"]][-1]

    def batches(read: dict) -> list[dict]:
        return [it for n, it in enumerate(true_batches(read)) for _ in range(times if read is target and n == index else 1)]
    record.batches = batches


@breaks(148)
def the_feed_gives_a_write_twice(record: Record, _: Judge) -> None:
    with_last_batch(record, 2)


@breaks(149)
def the_feed_leaves_out_a_write(record: Record, _: Judge) -> None:
    with_last_batch(record, 0)


@breaks(159)
def a_reader_gets_another_file(record: Record, _: Judge) -> None:
    reads = [it for it in record.of["file"] if it["may_read"]]
    reads[-1]["given"] = next(it["given"] for it in reads if it["given"] != reads[-1]["given"])


@breaks(159)
def a_saved_file_is_lost(record: Record, _: Judge) -> None:
    read = next(it for it in record.of["file"] if it["reader"].startswith("eve") and it["size"])
    read.update(error="FileNotUploaded", given=None)


@breaks(160)
def an_outsider_gets_a_file(record: Record, _: Judge) -> None:
    read = next(it for it in record.of["file"] if not it["may_read"] and it["size"])
    read.update(error=None, given=read["stored"])


@breaks(250)
def a_retired_row_is_in_no_archive(record: Record, _: Judge) -> None:
    next(it for it in record.of["places of rows"] if it["places"]["archived"])["places"]["archived"].pop()


@breaks(250)
def a_retired_row_is_in_two_archives(record: Record, _: Judge) -> None:
    archived = next(it for it in record.of["places of rows"] if it["places"]["archived"])["places"]["archived"]
    archived.append(archived[0])


@breaks(251)
def an_outsider_reads_a_circles_archive(record: Record, _: Judge) -> None:
    memos = [label for it in record.of["places of rows"] for label in it["places"]["archived"] if "memo" in label]
    next(it for it in record.of["places of rows"] if it["reader"].startswith("ada"))["places"]["archived"].append(memos[0])


def falsify(root, judge):
    """Returns whether any lie went unnoticed."""
    missed = 0
    for promise, lie in LIES:
        record = Record(root)
        try:
            lie(record, judge)
        except (AssertionError, IndexError, StopIteration):
            print(f"this record gives no occasion for: {lie.__name__}")
            continue
        is_noticed = len(Judge(record).broken[promise]) > len(judge.broken[promise])
        missed += not is_noticed
        print(f"{'noticed' if is_noticed else 'NOT NOTICED'} as P{promise}: {lie.__name__.replace('_', ' ')}", flush=True)
    return bool(missed)
