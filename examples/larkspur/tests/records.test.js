/** The record says what was done, and by whom. Nothing leaves a phone unnamed. */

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

const choose = (page, buffer) =>
  page.getByLabel("Photo").setInputFiles({ name: "wound.png", mimeType: "image/png", buffer });

async function byTheOffice(agency, ...words) {
  await agency.run("office", ...words);
  await agency.run("office", "sync");
}

test("two who add a drug and give it are told, and both recording that makes one note", async (t) => {
  const { ben, cleo } = await morning(t);
  await setOffline(cleo, true);
  for (const page of [cleo, ben]) {
    await openVisit(page, WALTER);
    await page.getByLabel("Drug").fill("Aspirin");
    await page.getByLabel("Dosage").fill("75 mg");
    await press(page, "Add");
    await sees(page, "Aspirin");
    await press(page, "Give");
    await sees(page, "Given by");
  }
  await synced(ben, "SELECT 1");
  await setOffline(cleo, false);
  await sees(ben, "Given more than once");
  await synced(cleo, "SELECT 1");
  await setOffline(cleo, true);
  for (const page of [cleo, ben]) {
    await go(page, "Inbox");
    await press(card(page, "Given twice"), "Record in the notes");
    await card(page, "Given twice").waitFor({ state: "detached" });
  }
  await synced(ben, "SELECT 1");
  await setOffline(cleo, false);
  assert.equal((await synced(cleo, "SELECT 1 FROM note WHERE body GLOB 'Given twice: Aspirin*'")).length, 1);
});

test("a removed nurse can get at her photo and draft, and her dose turns out to be the second", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  await press(cleo, "Give");
  await choose(cleo, Buffer.from("%PDF-1.4"));
  await sees(cleo, "not a photo");
  await choose(cleo, await cleo.screenshot());
  await sees(cleo, "Remove the chosen photo");
  await go(cleo, "Supplies");
  await openVisit(cleo, WALTER);
  await cleo.getByLabel("Note").fill("A graze");
  await press(cleo, "Save note");
  await cleo.getByAltText("The note's photo").waitFor();
  await cleo.getByLabel("Note").fill("Half a thou");
  await byTheOffice(agency, "circle", "remove", "Walter Hughes", "Cleo Park");
  await setOffline(cleo, false);
  await go(cleo, "Inbox");
  await card(cleo, "Not saved").getByAltText("The note's photo").waitFor();
  await sees(card(cleo, "Draft"), "Half a thou");

  await byTheOffice(agency, "circle", "add", "Walter Hughes", "Cleo Park");
  await openVisit(ben, WALTER);
  await press(ben, "Give");
  await sees(ben, "Given by Ben");
  for (const page of [ben, cleo]) await synced(page, "SELECT 1");
  await press(card(cleo, "Not saved").filter({ hasText: "Metformin" }), "Send again");
  await sees(ben, /Given twice: Metformin.*Cleo Park also gave it/);
});

test("a phone says that it is saving, and once signed out names what never arrived", async (t) => {
  const { agency, cleo } = await morning(t);
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  await cleo.evaluate(() => {
    const [put, released] = [larkspur.putFile.bind(larkspur), new Promise((go) => (globalThis.release = go))];
    larkspur.putFile = (file) => released.then(() => put(file));
  });
  await choose(cleo, await cleo.screenshot());
  await cleo.getByLabel("Note").fill("Short of breath");
  await press(cleo, "Save note");
  await sees(cleo, "Saving…");
  assert.ok(await cleo.getByLabel("Note").isDisabled());
  await cleo.evaluate(() => release());
  await sees(cleo, "1 on this phone");
  await byTheOffice(agency, "revoke", "Cleo Park", "--destroy");
  await cleo.getByRole("switch").click();
  await sees(card(cleo, "Not saved"), "Short of breath");
  assert.match(await answering(cleo, false, () => press(cleo, "Set this phone up again")), /Short of breath/);
});

test("an older correction does not replace a newer one", async (t) => {
  const { agency, ben } = await morning(t);
  await writeNote(ben, "Steady");
  await synced(ben, "SELECT 1");
  await setOffline(ben, true);
  await press(ben, "Correct");
  await ben.getByLabel("Correction").fill("Older");
  await press(ben, "Save correction");
  await sees(ben, "1 on this phone");
  for (const words of [["sync"], ["sql", "UPDATE note SET body = 'Newer' WHERE body = 'Steady'"], ["sync"]])
    await agency.run("ben", ...words);
  await setOffline(ben, false);
  await Promise.all(["1 not applied", "Newer"].map((text) => sees(ben, text)));
});

test("a visit names who made it, giving up another's shift tells him, and yesterday's can be opened", async (t) => {
  const { ben, cleo } = await morning(t);
  const evening = "18:00 Rosa Marchetti";
  await setOffline(ben, true);
  for (const page of [ben, cleo])
    for (const shift of [OPEN_SHIFT, evening])
      await press(card(page, shift), "Claim").then(() => sees(card(page, shift), "You"));
  await openVisit(ben, OPEN_SHIFT);
  await press(ben, "Hand this shift back");
  await openVisit(ben, evening);
  await ben.getByLabel("Note").fill("Settled");
  await press(ben, "Save and finish visit");
  await sees(ben, "4 on this phone");
  await synced(cleo, "SELECT 1");
  await setOffline(ben, false);
  await openVisit(cleo, evening);
  await sees(cleo, "Ben Okafor · done");

  await Promise.all([ben, cleo].map((page) => go(page, "Inbox")));
  const givenUp = card(ben, "Conflict").filter({ hasText: "Shift given up" });
  assert.match(await answering(ben, true, () => press(givenUp, "Apply anyway")), /from Cleo Park/);
  for (const text of ["Omar Haddad", "It is open, and nobody has it"])
    await sees(card(cleo, "Shift taken over"), text);

  await ben.clock.setFixedTime(Date.now() + 24 * 3600 * 1000);
  await openVisit(ben, ROSA);
  await sees(ben, "Save and finish visit");
});

test("an open correction does not replace one that has arrived meanwhile", async (t) => {
  const { agency, ben } = await morning(t);
  await writeNote(ben, "Steady");
  await synced(ben, "SELECT 1");
  await press(ben, "Correct");
  for (const words of [["sync"], ["sql", "UPDATE note SET body = 'Newer' WHERE body = 'Steady'"], ["sync"]])
    await agency.run("ben", ...words);
  await synced(ben, "SELECT 1");
  await ben.getByLabel("Correction").fill("Older");
  await press(ben, "Save correction");
  await sees(ben, "It now says: “Newer”");
  const bodies = "SELECT body FROM note WHERE body IN ('Older', 'Newer')";
  assert.match(JSON.stringify(await synced(ben, bodies)), /Newer/);
});

test("a suspended phone says so, and shows what it has yet to send", async (t) => {
  const { agency, ben } = await morning(t);
  await setOffline(ben, true);
  await writeNote(ben, "Short of breath");
  await byTheOffice(agency, "circle", "leave", "Rosa Marchetti");
  await byTheOffice(agency, "revoke", "Ben Okafor");
  await ben.getByRole("switch").click();
  await Promise.all(["has suspended this phone", "1 change"].map((text) => sees(ben, text)));
});
