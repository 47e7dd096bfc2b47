"""What a phone's app does before it is suspended, and in its background tasks."""

import fcntl
import os
import signal
from datetime import timedelta

from circlestore import Device

from .rig import ADD, RelayCase

MINUTE = timedelta(minutes=1)


class Background(RelayCase):
    def setUp(self) -> None:
        super().setUp()
        self.ada = self.enterContext(Device.create(self.folder / "ada", key=bytes(32), **self.store))

    def is_locked(self, name: str) -> bool:
        descriptor = os.open(self.folder / "ada" / name, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return False
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)

    def states(self) -> list[object]:
        return [item["state"] for item in self.ada.outbox() if item["kind"] == "write"]

    def test_off_screen_it_syncs_and_disconnects_and_on_screen_it_follows_again(self) -> None:
        self.ada.set_on_screen(False)
        for count, name in enumerate(["gloves", "masks"], 1):
            self.ada.execute(ADD, [name, 1])
            self.assertTrue(self.ada.sync_in_background(MINUTE))
            self.assertEqual(self.states(), ["applied"] * count)
            self.assertEqual((self.ada.connection.name, self.is_locked("sync.lock")), ("OFFLINE", False))
        self.ada.set_on_screen(True)
        self.assertTrue(self.ada.sync_in_background(MINUTE))
        self.assertEqual(self.ada.verdict(self.ada.execute(ADD, ["gowns", 1]).write).state, "applied")
        self.assertTrue(self.is_locked("sync.lock"))

    def test_a_relay_that_never_answers_is_no_error_and_leaves_no_lock(self) -> None:
        self.relay.send_signal(signal.SIGSTOP)
        os.waitpid(self.relay.pid, os.WUNTRACED)
        self.ada.execute(ADD, ["gloves", 1])
        self.ada.set_on_screen(False)
        self.assertFalse(self.ada.sync_in_background(timedelta(milliseconds=200)))
        self.assertEqual((self.states(), self.is_locked("sync.lock")), (["pending"], False))

    def test_a_device_that_the_app_took_offline_stays_so(self) -> None:
        self.ada.set_online(False)
        self.ada.execute(ADD, ["gloves", 1])
        self.ada.set_on_screen(False)
        self.assertFalse(self.ada.sync_in_background(MINUTE))
        self.ada.set_on_screen(True)
        self.assertEqual((self.states(), self.ada.connection.name), (["pending"], "OFFLINE"))
