"""An app that names its schema goes on in it after a migration."""

import unittest

from circlestore import CirclestoreError
from circlestore.aio import Device

from .rig import ADD, RelayCase


class OldApp(RelayCase, unittest.IsolatedAsyncioTestCase):
    async def test_it_writes_miles_and_the_office_gets_metres(self):
        ada = await self.enterAsyncContext(await Device.create(self.folder / "ada", **self.store))
        invitation = await ada.invite("Bo")
        await ada.saved(invitation.id)
        async with await Device.join(self.folder / "bo", invitation.code, schema=0) as bo:
            await ada.verdict(await ada.migrate("UPDATE item SET value = value * 1609; PRAGMA user_version = 1"))
            with self.assertRaises(CirclestoreError.UpdateNeeded):
                await bo.sync()
            await bo.verdict((await bo.execute(ADD, ["trip", 7])).write)
            await ada.sync()
            self.assertEqual(await bo.query("SELECT value FROM item"), [{"value": 7}])
            self.assertEqual(await ada.query("SELECT value FROM item"), [{"value": 11263}])
