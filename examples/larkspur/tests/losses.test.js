/** Work that must not be lost or mistaken. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  OPEN_SHIFT,
  ROSA,
  WALTER,
  answering,
  card,
  go,
  morning,
  openVisit,
  press,
  sees,
  setOffline,
  synced,
  writeNote,
} from "./morning.js";

test("a removed nurse's offline work stays in her inbox, and can be sent once she is back", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  const change = async (how) => {
    await agency.run("office", "circle", how, "Walter Hughes", "Cleo Park");
    await agency.run("office", "sync");
  };
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  await press(cleo, "Give");
  await cleo.getByLabel("Note").fill("Short of breath");
  await press(cleo, "Save note");
  await sees(cleo, "2 on this phone");
  await change("remove");
  await setOffline(cleo, false);
  await sees(cleo, "2 not saved");
  await cleo.evaluate(async () => {
    for (let count = 0; count < 31; count++)
      await larkspur.execute("UPDATE supply SET quantity = quantity + 1");
  });
  await cleo.reload();
  await go(cleo, "Inbox");
  const work = ["Metformin 500 mg", "Short of breath"].map((hasText) =>
    card(cleo, "Not saved").filter({ hasText }),
  );
  for (const item of work) await sees(item, /Visit to Walter Hughes, .* 15:30/);

  await change("add");
  await cleo.evaluate(() => larkspur.sync());
  for (const item of work) await press(item, "Send again").then(() => item.waitFor({ state: "detached" }));
  await sees(cleo, "All saved");
  await openVisit(ben, WALTER);
  await Promise.all(["Given by Cleo", "Short of breath"].map((text) => sees(ben, text)));
});

test("the whole team learns of a dose that was given twice", async (t) => {
  const { ben, cleo } = await morning(t);
  await setOffline(cleo, true);
  for (const page of [cleo, ben]) {
    await openVisit(page, WALTER);
    await press(page, "Give");
    await sees(page, "Given by");
    await go(page, "Inbox");
  }
  await ben.evaluate(() => larkspur.sync());
  await setOffline(cleo, false);
  const warning = /Given twice: Metformin 500 mg.* 15:30\. Cleo Park also gave it/;
  for (const page of [ben, cleo])
    await Promise.all([warning, "Walter Hughes"].map((text) => sees(card(page, "Given twice"), text)));
  await press(ben, "Record in the notes");
  await sees(cleo, "No conflicts");
  await openVisit(cleo, WALTER);
  await sees(cleo, warning);
});

test("a dose that is given after midnight belongs to its visit's day", async (t) => {
  const { ben } = await morning(t);
  await openVisit(ben, ROSA);
  await press(ben, "Give");
  await sees(ben, "Given by Ben");
  await ben.clock.setFixedTime(Date.now() + 24 * 3600 * 1000);
  await setOffline(ben, true);
  await press(ben, "Give");
  await ben.getByText("Given by Ben").nth(1).waitFor();
  const sql = "SELECT due_at = starts_at AS matches FROM dose JOIN visit ON visit.id = dose.visit";
  assert.deepEqual(await ben.evaluate((sql) => larkspur.query(sql), sql), [{ matches: 1 }, { matches: 1 }]);
});

test("taking over a shift asks first, and tells the nurse who had it", async (t) => {
  const { ben, cleo } = await morning(t);
  await setOffline(ben, true);
  for (const page of [ben, cleo]) {
    await press(card(page, OPEN_SHIFT), "Claim");
    await sees(card(page, OPEN_SHIFT), "You");
    await go(page, "Inbox");
  }
  await cleo.evaluate(() => larkspur.sync());
  await setOffline(ben, false);
  assert.match(await answering(ben, true, () => press(ben, "Apply anyway")), /from Cleo Park/);
  await sees(card(cleo, "Shift taken over"), "Ben Okafor has taken over");
  await sees(card(cleo, "Shift taken over"), "Omar Haddad");
  await press(cleo, "Dismiss");
  await Promise.all([ben, cleo].map((page) => sees(page, "No conflicts")));
  await openVisit(ben, OPEN_SHIFT);
  await press(ben, "Hand this shift back");
  await sees(ben, "Open shift");
});

test("a namesake does not share a nurse's shifts", async (t) => {
  const { agency, url, browser, ben } = await morning(t);
  const { code } = await agency.run("office", "invite", "Ben Okafor");
  const namesake = await browser(`${url}app/#join=${code}`);
  await sees(card(namesake, ROSA), "Ben Okafor");
  await press(card(namesake, OPEN_SHIFT), "Claim");
  await sees(card(ben, OPEN_SHIFT), "Ben Okafor");
  await sees(card(ben, ROSA), "You");
});

test("a draft outlasts another screen and a reload, and goes once it is saved", async (t) => {
  const { ben } = await morning(t);
  const typed = async (visit) => {
    await openVisit(ben, visit);
    await ben.getByRole("paragraph").first().waitFor();
    await ben.evaluate(() => larkspur.status());
    return ben.getByLabel("Note").inputValue();
  };
  await openVisit(ben, ROSA);
  await ben.getByLabel("Note").fill("Half a thou");
  assert.equal(await typed(WALTER), "");
  await ben.reload();
  assert.equal(await typed(ROSA), "Half a thou");
  await ben.getByRole("button", { name: "Save note" }).evaluate((button) => (button.click(), button.click()));
  await ben.getByRole("paragraph").filter({ hasText: "Half a thou" }).waitFor();
  assert.equal(await typed(ROSA), "");
  assert.equal((await synced(ben, "SELECT * FROM note WHERE body = 'Half a thou'")).length, 1);
});

test("spaces neither replace a note nor make a drug", async (t) => {
  const { ben } = await morning(t);
  await writeNote(ben, "Steady");
  await press(ben, "Correct");
  for (const label of ["Correction", "Drug", "Dosage"]) await ben.getByLabel(label).fill("  ");
  for (const button of ["Save correction", "Add"]) await press(ben, button);
  const blanks =
    "SELECT 1 FROM note WHERE trim(body) = '' UNION ALL SELECT 1 FROM medication WHERE trim(drug) = ''";
  assert.deepEqual(await synced(ben, blanks), []);
});

test("after the browser clears its storage, a pending note is shown and sent, and the phone joins again", async (t) => {
  const { agency, url, ben } = await morning(t);
  await setOffline(ben, true);
  await writeNote(ben, "Only on this phone");
  const session = await ben.context().newCDPSession(ben);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(url).origin, storageTypes: "all" });
  await sees(card(ben, "Storage cleared"), "Only on this phone");
  await setOffline(ben, false);
  await card(ben, "Storage cleared").getByText("Only on this phone").waitFor({ state: "detached" });
  await press(ben, "Set this phone up again");
  await ben.getByLabel("Link or code").fill(await agency.code("ben"));
  for (const button of ["Join", "I made it on my own phone"]) await press(ben, button);
  await openVisit(ben, ROSA);
  await sees(ben, "Only on this phone");
});
