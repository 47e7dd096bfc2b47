"""Undos and restores in orders that the random load seldom meets. They are recorded and judged like any other run."""
import random
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from model import ONTO_PRESENT_ROWS

if TYPE_CHECKING:
    from record import Phone, Run

SCENES: list[Callable[["Scene"], None]] = []


class Scene:
    """Two members of a circle, who sync only when told to. Each row has the scene's key, unless it is given another."""

    def __init__(self, ann: "Phone", ben: "Phone", circle: str, key: str) -> None:
        self.ann, self.ben, self.circle, self.key = ann, ben, circle, key
        self.first_inserts: dict[str, dict] = {}

    def write(self, phone: "Phone", change: str, table: str, aud: str = "store", **row: object) -> str:
        token = phone.token()
        label = {} if change == "delete" else {"label": token}
        row = {"id": self.key, **label, **row}
        if change == "insert" and row["id"] == self.key:
            self.first_inserts.setdefault(table, row)
        return phone.commit("scene", token, [(change, table, aud, row)])["write"]

    def type_in_again(self, phone: "Phone", table: str) -> None:
        """It is another row, so only a restore onto the present rows gives it the first one's children."""
        self.write(phone, "insert", table, **self.first_inserts[table])

    def restore(self, phone: "Phone", write: str, *flags: str) -> dict:
        return phone.order("restore", "conflicts", "restore", write, *flags)

    def sync(self) -> None:
        for phone in (self.ann, self.ben, self.ann):
            assert phone.settle()
            phone.look()

    def delete_a_patient(self, *children: str) -> str:
        """Ann inserts a patient with a row in each of these tables, and deletes her."""
        self.write(self.ann, "insert", "patient")
        for table in children:
            parent = "visit" if table == "note" else "patient"
            self.write(self.ann, "insert", table, "store" if table in ("visit", "trolley") else self.circle, **{parent: self.key})
        self.sync()
        return self.write(self.ann, "delete", "patient")

    def await_forgetting(self, phone: "Phone", delete: str) -> None:
        deadline = time.monotonic() + 120
        while phone.settle() and phone.rows(f"SELECT 1 FROM circlestore_deletions WHERE write = '{delete}' AND audience = 'store'"):
            assert time.monotonic() < deadline, "the deleted rows were never forgotten"
            time.sleep(0.5)

    def expect(self, phone: "Phone", reply: dict, error: str | None) -> None:
        """Fails the run if the first write of the call ends otherwise, since the scene has then shown nothing."""
        self.sync()
        write = reply.get("id") or reply["writes"][0]
        outcome = phone.rows(f"SELECT state, error FROM circlestore_outbox WHERE id = '{write}'")
        assert outcome == [["lost" if error else "applied", error]], outcome


@SCENES.append
def what_an_undo_passed_over_is_forgotten_during_the_call(scene: Scene) -> None:
    delete = scene.delete_a_patient("visit", "trolley", "med")
    scene.sync()
    scene.restore(scene.ann, delete)
    scene.write(scene.ann, "delete", "trolley")
    scene.sync()
    undo = scene.ben.order("undo", "undo", delete, meanwhile=lambda: scene.await_forgetting(scene.ben, delete))
    scene.expect(scene.ben, undo, None)
    scene.write(scene.ann, "update", "visit")


@SCENES.append
def a_spanning_restore_is_sent_after_the_retention(scene: Scene) -> None:
    delete = scene.delete_a_patient("med")
    scene.sync()
    restore = scene.ben.order("restore", "conflicts", "restore", delete)
    scene.await_forgetting(scene.ann, delete)
    scene.expect(scene.ben, restore, "AlreadyResolved")
    scene.expect(scene.ben, scene.ben.order("restore", "conflicts", "restore", delete), None)


@SCENES.append
def a_spanning_restore_is_sent_in_time(scene: Scene) -> None:
    delete = scene.delete_a_patient("med")
    scene.sync()
    scene.expect(scene.ben, scene.ben.order("restore", "conflicts", "restore", delete), None)


@SCENES.append
def a_restore_passes_over_a_parent_whose_insert_loses(scene: Scene) -> None:
    other = scene.key + "other"
    delete = scene.delete_a_patient("visit", "note")
    scene.write(scene.ann, "insert", "patient", id=other)
    scene.type_in_again(scene.ann, "patient")
    scene.type_in_again(scene.ann, "visit")
    scene.write(scene.ann, "update", "visit", patient=other)
    scene.write(scene.ann, "delete", "patient")
    scene.sync()
    scene.type_in_again(scene.ann, "patient")
    scene.type_in_again(scene.ben, "patient")
    scene.expect(scene.ben, scene.restore(scene.ben, delete, ONTO_PRESENT_ROWS), "DependsOnLostWrite")
    scene.expect(scene.ben, scene.restore(scene.ben, delete, ONTO_PRESENT_ROWS), None)


@SCENES.append
def a_restore_passes_over_a_parent_whose_update_loses(scene: Scene) -> None:
    delete = scene.delete_a_patient("med")
    scene.type_in_again(scene.ann, "patient")
    scene.sync()
    scene.write(scene.ann, "insert", "patient", id=scene.key + "other", slot=scene.key)
    scene.write(scene.ben, "update", "patient", slot=scene.key)
    scene.expect(scene.ben, scene.restore(scene.ben, delete, ONTO_PRESENT_ROWS), None)


@SCENES.append
def an_undo_passes_over_a_child_whose_insert_loses(scene: Scene) -> None:
    other = scene.key + "other"
    scene.write(scene.ann, "insert", "patient", id=other)
    delete = scene.delete_a_patient("visit")
    scene.sync()
    scene.write(scene.ann, "insert", "visit", patient=other)
    scene.write(scene.ben, "insert", "visit", patient=other)
    scene.expect(scene.ben, scene.ben.order("undo", "undo", delete), "DependsOnLostWrite")


@SCENES.append
def a_row_is_set_aside_and_then_deleted(scene: Scene) -> None:
    first = scene.delete_a_patient("med", "visit", "note")
    second = scene.write(scene.ben, "delete", "med", scene.circle)
    scene.sync()
    for delete in (first, second):
        scene.expect(scene.ann, scene.ann.order("undo", "undo", delete), None)


@SCENES.append
def rows_arrive_after_their_parents_delete(scene: Scene) -> None:
    delete = scene.delete_a_patient("visit")
    late = [scene.write(scene.ben, "update", "visit"), scene.write(scene.ben, "insert", "med", scene.circle, patient=scene.key)]
    scene.sync()
    scene.expect(scene.ben, scene.ben.order("undo", "undo", delete), None)
    for write in late:
        scene.expect(scene.ben, scene.ben.order("restore", "conflicts", "restore", write), None)


@SCENES.append
def a_row_is_deleted_again_between_two_undos(scene: Scene) -> None:
    first = scene.delete_a_patient("visit", "trolley")
    scene.sync()
    late = scene.ben.order("undo", "undo", first)
    scene.ann.order("undo", "undo", first)
    second = scene.write(scene.ann, "delete", "patient")
    scene.expect(scene.ben, late, "AlreadyResolved")
    scene.expect(scene.ben, scene.ben.order("undo", "undo", second), None)


@SCENES.append
def a_circles_reference_outlasts_the_retention(scene: Scene) -> None:
    delete = scene.delete_a_patient("task", "med")
    scene.await_forgetting(scene.ann, delete)
    scene.restore(scene.ann, delete)
    scene.sync()
    scene.expect(scene.ben, scene.ben.order("undo", "undo", delete), None)


@SCENES.append
def a_circles_rows_return_with_their_parent_unless_their_key_is_taken(scene: Scene) -> None:
    other = scene.key + "other"
    scene.write(scene.ann, "insert", "patient", id=other)
    delete = scene.delete_a_patient("med", "task", "visit", "note")
    scene.sync()
    scene.write(scene.ben, "insert", "med", scene.circle, patient=other)
    scene.sync()
    scene.expect(scene.ann, scene.ann.order("undo", "undo", delete, "--in", "store"), None)


def play(run: "Run") -> None:
    """Each scene has two users of its own, so all play at once."""
    circle, phones = run.first_circles[-1], [phone for phone, _ in run.crowd]
    phones += [run.enrol(f"u{next(run.numbers)}", False) for _ in range(2 * len(SCENES) - len(phones))]
    run.boss.settle()
    run.boss.order("add", "circle", "add", circle, *[it.user for it in phones])
    run.boss.settle()

    def play_one(_: random.Random, number: int) -> None:
        scene = Scene(phones[2 * number], phones[2 * number + 1], circle, f"k{number}")
        scene.sync()
        SCENES[number](scene)
        scene.sync()
    for thread in [run.thread(it.__name__, play_one, number) for number, it in enumerate(SCENES)]:
        thread.join()
