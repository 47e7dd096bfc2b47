"""No call says saved when it is not so, and a device stays the one that was opened."""

import asyncio
import contextlib
import fcntl
import os
import time
import unittest

from circlestore import CirclestoreError
from circlestore.aio import Device

from .rig import ADD, RelayCase


class Truthful(RelayCase, unittest.IsolatedAsyncioTestCase):
    relay_flags = "--user-write-bytes-per-day", "2000"

    async def create(self, folder, **options):
        return await self.enterAsyncContext(await Device.create(folder, **self.store, **options))

    async def invite(self, ada, name):
        invitation = await ada.invite(name)
        await ada.saved(invitation.id)
        return invitation.code

    async def test_a_write_that_a_budget_holds_back_is_neither_saved_nor_decided(self):
        ada = await self.create(self.folder / "ada")
        async with await Device.join(self.folder / "bo", await self.invite(ada, "Bo")) as bo:
            await bo.verdict((await bo.execute(ADD, ["large", bytes(4000)])).write)
            write = (await bo.execute(ADD, ["masks", 1])).write
            while not (await bo.status()).over_budget:
                await asyncio.sleep(0.02)
            waits = [asyncio.create_task(wait(write)) for wait in (bo.saved, bo.verdict)]
            await asyncio.wait(waits, timeout=1)
        for wait in waits:
            with self.assertRaises(CirclestoreError.Closed):
                await wait

    async def test_a_device_joins_although_one_of_its_circles_still_waits_for_a_key(self):
        ada = await self.create(self.folder / "ada")
        await ada.limit_circle_creators(False)
        codes = [await self.invite(ada, name) for name in ("Bo", "Cy")]
        async with await Device.join(self.folder / "bo", codes[0]) as bo:
            circle = await bo.create_circle("Nights")
            await bo.verdict(await bo.add_members(circle, ["Cy"]))
            given = await bo.pass_for("Cy")
            # This replaces the key that the pass carries.
            await bo.verdict(await bo.add_members(circle, ["Ada"]))
            await bo.verdict(await bo.remove_members(circle, ["Ada"]))
            await bo.execute("INSERT INTO note VALUES (?, 'first', '')", [circle])
            await bo.sync()
        async with await Device.join(self.folder / "cy", codes[1]) as cy:
            await cy.verdict(await cy.enter_with(given))
            link = await cy.link()
            await cy.saved(link.id)
        async with await Device.join(self.folder / "tablet", link.code, expect="link") as tablet:
            self.assertEqual((await tablet.status()).audiences[circle].error, "BadKey")

    async def test_a_device_keeps_its_folder_when_the_process_changes_directory(self):
        for name, options in ("plain", {}), ("encrypted", {"key": bytes(32)}):
            with contextlib.chdir(self.folder):
                device = await self.create(name, online=False, **options)
            await device.set_online(True)
            write = (await device.execute(ADD, ["gloves", 1])).write
            await device.sync()
            self.assertEqual((await device.verdict(write)).state, "applied")

    async def test_an_opening_that_is_cancelled_leaves_no_device_open(self):
        folder = self.folder / "ada"
        await (await self.create(folder)).close()
        for turns in range(12):
            opening = asyncio.create_task(Device.open(folder))
            for _ in range(turns):
                await asyncio.sleep(0)
                # The core gets on while the loop does not.
                time.sleep(0.05)
            opening.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await (await opening).close()
        # Each open device shares a lock on its folder.
        descriptor = os.open(folder, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        async with asyncio.timeout(60):
            while True:
                with contextlib.suppress(BlockingIOError):
                    return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                await asyncio.sleep(0.02)
