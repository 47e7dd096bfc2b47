import asyncio
import unittest

from circlestore import CirclestoreError
from circlestore.aio import Device

from .rig import ADD, RelayCase


class Asyncio(RelayCase, unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.ada = await self.enterAsyncContext(await Device.create(self.folder / "ada", **self.store))

    async def test_a_live_query_comes_to_show_many_concurrent_writes_of_another_device(self):
        invitation = await self.ada.link()
        await self.ada.saved(invitation.id)
        async with await Device.join(self.folder / "tablet", invitation.code, expect="link") as tablet:
            writing = asyncio.gather(*(self.ada.execute(ADD, [str(number), None]) for number in range(300)))
            async with asyncio.timeout(120):
                async for rows in tablet.watch("SELECT count(*) AS items FROM item"):
                    if rows == [{"items": 300}]:
                        break
            self.assertEqual(len({result.write for result in await writing}), 300)

    async def test_a_link_is_refused_unless_it_is_expected_and_its_maker_is_told_of_the_new_device(self):
        heard = asyncio.Queue()
        await self.ada.close()
        async with await Device.open(self.folder / "ada", on_event=heard.put_nowait) as ada:
            link = await ada.link()
            await ada.saved(link.id)
            with self.assertRaises(CirclestoreError.WrongKindOfCode):
                await Device.join(self.folder / "tablet", link.code)
            async with await Device.join(self.folder / "tablet", link.code, expect="link") as tablet:
                listed = [(device.id, device.linked_by) for device in await tablet.devices()]
                self.assertEqual(listed, [(ada.id, None), (tablet.id, ada.id)])
                async with asyncio.timeout(120):
                    while not (event := await heard.get()).is_device_added():
                        pass
                self.assertEqual(event.device.id, tablet.id)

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

    async def test_a_result_cannot_be_changed_and_a_bad_value_is_refused_by_name(self):
        done = await self.ada.execute(ADD, ["gloves", 1])
        self.assertRaises(AttributeError, setattr, done, "changes", 2)
        with self.assertRaises(CirclestoreError.BadArgument):
            await self.ada.execute(ADD, ["masks", float("nan")])
        with self.assertRaises(CirclestoreError.InvalidSql):
            await self.ada.execute("SELEKT")

    async def test_a_wait_for_a_transaction_that_is_given_up_leaves_the_device_free(self):
        async with self.ada.transaction():
            with self.assertRaises(TimeoutError):
                async with asyncio.timeout(0.05), self.ada.transaction():
                    self.fail("two transactions are open")
        self.assertEqual((await self.ada.execute(ADD, ["gloves", 1])).changes, 1)

    async def test_a_loop_of_short_queries_lets_other_tasks_run(self):
        async with await Device.create(self.folder / "looping", **self.store) as device:
            writing = asyncio.create_task(device.execute(ADD, ["gloves", 1]))
            for _ in range(1_000_000):
                if await device.query("SELECT * FROM item"):
                    await writing
                    return
            self.fail("the other task never ran")

    async def test_a_write_that_waited_behind_an_idle_transaction_does_not_apply_without_it(self):
        async def in_another_transaction(*statement):
            async with self.ada.transaction() as inner:
                await inner.execute(*statement)

        for write in self.ada.execute, in_another_transaction:
            with self.assertRaises(CirclestoreError.RolledBack):
                async with self.ada.transaction() as transaction:
                    await transaction.execute(ADD, ["debit", -1])
                    await write(ADD, ["credit", 1])
            self.assertEqual(await self.ada.query("SELECT * FROM item"), [])
