/** Linking phones, losing them and signing them out. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  ROSA,
  SEEDED_NOTE,
  WALTER,
  answering,
  card,
  go,
  morning,
  openVisit,
  press,
  sees,
  writeNote,
} from "./morning.js";

test("a link made on one phone enrols another, once", async (t) => {
  const { linked, ben } = await morning(t);
  await go(ben, "Teams");
  await press(ben, "Link another phone");
  await ben.getByAltText("QR code").waitFor();
  const link = await ben.getByLabel("Link", { exact: true }).inputValue();
  const second = await linked(link);
  await openVisit(second, ROSA);
  await sees(second, SEEDED_NOTE);
  await sees(await linked(link), "has been used");
});

test("a link's code outlasts a reload until it has been used", async (t) => {
  const { agency, url, browser } = await morning(t);
  const page = await browser(`${url}app/#join=${await agency.code("ben")}`);
  await sees(page, "I made it on my own phone");
  await page.reload();
  await press(page, "I made it on my own phone");
  await sees(page, "All saved");
  await page.waitForFunction(() => sessionStorage.length === 0);
});

test("a note shows its author, who alone can correct it", async (t) => {
  const { ben, cleo } = await morning(t);
  await openVisit(ben, WALTER);
  await ben.getByLabel("Note").fill("Glucose 71");
  await press(ben, "Save note");
  await press(ben, "Correct");
  await ben.getByLabel("Correction").fill("Glucose 7.4");
  await press(ben, "Save correction");
  await press(ben, "Give");
  await openVisit(cleo, WALTER);
  await sees(cleo.getByRole("paragraph").filter({ hasText: "Glucose 7.4" }), "Ben Okafor");
  await sees(cleo, "Given by Ben");
  assert.equal(await cleo.getByRole("button", { name: "Correct" }).count(), 0);

  const forgeries = [
    "UPDATE note SET body = 'Fell'",
    "INSERT INTO note (circle, visit, body, author) SELECT circle, visit, 'Fell', author FROM note",
    "UPDATE dose SET nurse = circlestore_user()",
    "DELETE FROM dose",
  ];
  for (const sql of forgeries) {
    const outcome = await cleo.evaluate((sql) => larkspur.execute(sql).catch((error) => error.name), sql);
    assert.equal(outcome, "NotPermitted", sql);
  }
});

test("a nurse who has lost her phone comes back as herself, once her team's manager has her number", async (t) => {
  const { agency, url, browser, linked, ben } = await morning(t);
  await writeNote(ben, "Before the loss");
  await sees(ben, "All saved");
  const office = await linked(`${url}app/#join=${await agency.code("office")}`);
  await go(office, "Office");
  await press(card(office, "Ben Okafor"), "Ben Okafor");
  await press(office, "Lost every phone");
  const replacement = await browser(await office.getByLabel("Link", { exact: true }).inputValue());
  await sees(ben, "signed this phone out");
  await openVisit(replacement, ROSA);
  await sees(replacement, "private to the care team");

  await go(replacement, "Teams");
  const number = await replacement.getByLabel("Your safety number").textContent();
  await go(office, "Teams");
  for (const typed of ["1234", number]) {
    await office.getByLabel("Safety number").fill(typed);
    await press(office, "Confirm");
    if (typed !== number) await sees(office, "not the safety number");
  }
  await openVisit(replacement, WALTER);
  await replacement.getByLabel("Note").waitFor();
  await openVisit(replacement, ROSA);
  await sees(replacement, "Before the loss");
  await press(replacement, "Correct");
});

test("the office signs out one phone, appoints a nurse, and gets back in with a paper key", async (t) => {
  const { agency, url, linked, ben, cleo } = await morning(t);
  const office = await linked(`${url}app/#join=${await agency.code("office")}`);
  office.on("dialog", (dialog) => dialog.accept());
  await go(office, "Office");
  await press(card(office, "Ben Okafor"), "Ben Okafor");
  // His first device is the command line's, and the browser's came second.
  await office.getByRole("button", { name: "Sign out" }).nth(1).click();
  await sees(ben, "signed this phone out");
  await press(card(office, "Cleo Park"), "Cleo Park");
  await press(office, "Appoint to the office");
  await go(cleo, "Office");

  await press(office, "Safety");
  await press(office, "Make a paper key");
  const recovered = await linked(await office.getByLabel("Link", { exact: true }).inputValue());
  await sees(recovered, "Ada Reyes");
  await go(recovered, "Office");
});

test("the office is warned before it signs out a team's only member", async (t) => {
  const { agency, url, linked } = await morning(t);
  const office = await linked(`${url}app/#join=${await agency.code("office")}`);
  await go(office, "Office");
  await office.evaluate(() => larkspur.leaveCircle("Rosa Marchetti").then(() => larkspur.sync()));
  const question = async (name) => {
    await press(card(office, name), name);
    return answering(office, false, () => press(card(office, name), "Has left"));
  };
  assert.match(
    await question("Ben Okafor"),
    /^Only Ben Okafor can read the notes of Rosa Marchetti\. They will be lost/,
  );
  assert.equal(await question("Cleo Park"), "End all of Cleo Park's access?");
});
