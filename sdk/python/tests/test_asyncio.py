import asyncio
import unittest

from circlestore.aio import Device

from .rig import ADD, RelayCase


class Asyncio(RelayCase, unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.ada = await self.enterAsyncContext(await Device.create(self.folder / "ada", **self.store))

    async def test_a_live_query_comes_to_show_many_concurrent_writes_of_another_device(self):
        invitation = await self.ada.link()
        await self.ada.saved(invitation.id)
        async with await Device.join(self.folder / "tablet", invitation.code) as tablet:
            writing = asyncio.gather(*(self.ada.execute(ADD, [str(number), None]) for number in range(300)))
            async with asyncio.timeout(120):
                async for rows in tablet.watch("SELECT count(*) AS items FROM item"):
                    if rows == [{"items": 300}]:
                        break
            self.assertEqual(len({result.write for result in await writing}), 300)

    async def test_a_wait_can_time_out_and_be_taken_up_again(self):
        await self.ada.set_online(False)
        write = (await self.ada.execute(ADD, ["gloves", 1])).write
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(self.ada.saved(write), 0.1)
        await self.ada.set_online(True)
        self.assertEqual((await self.ada.verdict(write)).state, "applied")

    async def test_a_cancelled_transaction_changes_nothing(self):
        with self.assertRaises(asyncio.CancelledError):
            async with self.ada.transaction() as transaction:
                await transaction.execute(ADD, ["gloves", 1])
                asyncio.current_task().cancel()
                await asyncio.sleep(0)
        self.assertEqual(await self.ada.query("SELECT * FROM item"), [])
