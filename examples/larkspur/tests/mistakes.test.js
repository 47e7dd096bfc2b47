/** Two records of one thing, and records that were made by mistake. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  ROSA,
  WALTER,
  addToTeam,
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

const drug = (page, name) => page.getByRole("group", { name });
const refused = (page, hasText) => card(page, "Not saved").filter({ hasText });
const gone = (place) => place.waitFor({ state: "detached" });
const TWICE = "SELECT 1 FROM note WHERE body GLOB 'Given twice*'";

async function add(page, name, dosage) {
  await page.getByLabel("Drug").fill(name);
  await page.getByLabel("Dosage").fill(dosage);
  await press(page, "Add");
}

async function give(page, name) {
  await press(drug(page, name), "Give");
  await sees(drug(page, name), "Given by");
}

/** Her offline writes are refused, and she is back on Walter's team. */
async function removeAndAddBack(agency, cleo) {
  for (const how of ["remove", "add"]) {
    await agency.run("office", "circle", how, "Walter Hughes", "Cleo Park");
    await agency.run("office", "sync");
    if (how === "remove") await setOffline(cleo, false).then(() => sees(cleo, /\d not saved/));
  }
  await synced(cleo, "SELECT 1");
}

test("one drug in two spellings is one drug, and the later nurse chooses its dosage", async (t) => {
  const { ben, cleo } = await morning(t);
  await setOffline(cleo, true);
  for (const [page, name, dosage] of [
    [cleo, "Co-codamol", "8/500"],
    [ben, "CO Codamol", "30/500"],
  ]) {
    await openVisit(page, WALTER);
    await add(page, name, dosage);
    await give(page, name);
  }
  await add(ben, "metformin", "1 g");
  await sees(ben, "Metformin is on the list already");
  await synced(ben, "SELECT 1");
  await setOffline(cleo, false);
  await sees(ben, "Given more than once");
  await go(cleo, "Inbox");
  await sees(card(cleo, "Given twice"), "Co-codamol 8/500");
  assert.match(await answering(cleo, true, () => press(cleo, "Apply anyway")), /30\/500/);
  await sees(drug(ben, "CO Codamol"), "8/500");
});

test("a refused dose of a drug that a colleague has added since still reaches the team", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  for (const name of ["Aspirin", "Senna"]) await add(cleo, name, "1 tablet").then(() => give(cleo, name));
  await removeAndAddBack(agency, cleo);
  await openVisit(ben, WALTER);
  for (const name of ["aspirin", "senna"])
    await add(ben, name, "1 tablet").then(() => drug(ben, name).waitFor());
  await give(ben, "aspirin");
  for (const page of [ben, cleo]) await synced(page, "SELECT 1");
  await go(cleo, "Inbox");
  await sees(refused(cleo, "Medication: Senna"), "You are back on it");
  await answering(cleo, true, () => press(refused(cleo, "Medication: Aspirin"), "Discard"));
  for (const text of ["given: Aspirin", "Medication: Senna", "given: Senna"])
    await press(refused(cleo, text), "Send again").then(() => gone(refused(cleo, text)));
  await sees(ben, /Given twice: Aspirin.*Cleo Park also gave it/);
  await sees(drug(ben, "senna"), "Given by Cleo");
});

test("a nurse who has recorded a refused dose again is asked whether it was one dose", async (t) => {
  const { agency, cleo } = await morning(t);
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  await give(cleo, "Metformin");
  await removeAndAddBack(agency, cleo);
  await give(cleo, "Metformin");
  await go(cleo, "Inbox");
  assert.match(await answering(cleo, true, () => press(cleo, "Send again")), /one dose/);
  await sees(cleo, "No conflicts");
  assert.deepEqual(await synced(cleo, TWICE), []);
  assert.equal((await synced(cleo, "SELECT 1 FROM dose")).length, 1);
});

test("a dose that she has recorded on two phones can be said to be one, even once it is in the notes", async (t) => {
  const { agency, url, linked, ben } = await morning(t);
  const tablet = await linked(`${url}app/#join=${await agency.code("ben")}`);
  await sees(tablet, "All saved");
  await setOffline(tablet, true);
  for (const page of [tablet, ben]) {
    await openVisit(page, ROSA);
    for (const name of ["Metoprolol", "Warfarin"]) await give(page, name);
  }
  await synced(ben, "SELECT 1");
  await setOffline(tablet, false);
  await go(tablet, "Inbox");
  const warning = (hasText) => card(tablet, "Given twice").filter({ hasText });
  await press(warning("Warfarin"), "It was one dose");
  await press(warning("Metoprolol"), "Record in the notes");
  await sees(ben, /Given twice: Metoprolol/);
  await press(drug(ben, "Metoprolol"), "Edit");
  await answering(ben, true, () => press(ben, "Withdraw the warning"));
  for (const name of ["Metoprolol", "Warfarin"]) await sees(drug(ben, name), "Given by Ben");
  assert.deepEqual(await synced(ben, TWICE), []);
});

test("a signed-out phone says whose each record and draft is, and all are within reach", async (t) => {
  const { agency, ben } = await morning(t);
  await ben.setViewportSize({ width: 390, height: 844 });
  await setOffline(ben, true);
  for (let count = 0; count < 9; count++) await writeNote(ben, `Note ${count}`);
  await openVisit(ben, WALTER);
  await add(ben, "Aspirin", "75 mg");
  await give(ben, "Metformin");
  await ben.getByLabel("Note").fill("Half a thou");
  await sees(ben, "11 on this phone");
  await agency.run("office", "revoke", "Ben Okafor", "--destroy");
  await agency.run("office", "sync");
  await ben.getByRole("switch").click();
  await sees(ben, "signed this phone out");
  await ben.reload();
  await sees(card(ben, "Draft"), /Walter Hughes, .* 15:30/);
  await sees(card(ben, "Not saved"), /Rosa Marchetti, .* 09:00/);
  const question = await answering(ben, false, () => press(ben, "Set this phone up again"));
  for (const line of [
    /Note 8.*Rosa Marchetti, .* 09:00/,
    /Aspirin.*Walter Hughes/,
    /Metformin.*Walter Hughes, .* 15:30/,
    /Half a thou.*Walter Hughes/,
  ])
    assert.match(question, line);
  await ben.getByRole("main").evaluate((main) => main.scrollTo(0, 0));
  assert.ok((await ben.getByRole("alert").boundingBox()).y >= 0);
});

test("a drug can be changed or taken off the list, and the manager strikes out a dose", async (t) => {
  const { ben } = await morning(t);
  await openVisit(ben, ROSA);
  await press(drug(ben, "Warfarin"), "Edit");
  await ben.getByLabel("New dosage").fill("3 mg");
  await press(drug(ben, "Warfarin"), "Save");
  const button = drug(ben, "Warfarin").getByRole("button", { name: "Give" });
  await button.evaluate((button) => (button.click(), button.click()));
  await sees(drug(ben, "Warfarin"), "Given by Ben");
  assert.equal(await ben.getByRole("alert").count(), 0);
  for (const [name, action] of [
    ["Warfarin", "Strike out"],
    ["Metoprolol", "Take it off"],
  ]) {
    await press(drug(ben, name), "Edit");
    await answering(ben, true, () => press(ben, action));
    await gone(ben.getByLabel("New dosage"));
  }
  await sees(ben, /Struck out: Warfarin.*Ben Okafor/);
  const left =
    "SELECT drug, dosage, (SELECT count(*) FROM dose) AS doses FROM medication WHERE patient = 'rosa'";
  assert.deepEqual(await synced(ben, left), [{ drug: "Warfarin", dosage: "3 mg", doses: 0 }]);
});

test("a visit with no care team is found by a surname and finished, and two who finish one are both named", async (t) => {
  const { ben, cleo } = await morning(t);
  await cleo.getByLabel("Find a patient").fill("adey");
  await gone(card(cleo, ROSA));
  await press(card(cleo, "June Adeyemi"), "June Adeyemi");
  await press(cleo, "Finish this visit");
  await sees(card(ben, "June Adeyemi"), "Done");
  await go(cleo, "Today");
  await cleo.getByLabel("Which visits").selectOption("Open");
  await gone(card(cleo, "June Adeyemi"));

  await setOffline(cleo, true);
  for (const page of [cleo, ben]) {
    await openVisit(page, WALTER);
    await page.getByLabel("Note").fill("Settled");
    await press(page, "Save and finish visit");
    await sees(page, "· done");
  }
  await setOffline(cleo, false);
  await sees(ben, "Ben Okafor and Cleo Park · done");
});

test("a correction outlasts another tab until it is cancelled, and a removed photo is given up", async (t) => {
  const { ben } = await morning(t);
  await setOffline(ben, true);
  await writeNote(ben, "Steady");
  await press(ben, "Correct");
  await ben.getByLabel("Correction").fill("Unsteady");
  await go(ben, "Inbox");
  await sees(ben, "may clear");
  await openVisit(ben, ROSA);
  assert.equal(await ben.getByLabel("Correction").inputValue(), "Unsteady");
  await press(ben, "Cancel");
  await gone(ben.getByLabel("Correction"));
  const photo = { name: "wound.png", mimeType: "image/png", buffer: await ben.screenshot() };
  await ben.getByLabel("Photo").setInputFiles(photo);
  await press(ben, "Remove the chosen photo");
  await gone(ben.getByText("Remove the chosen photo"));
  await sees(ben, "1 on this phone");
  assert.deepEqual(await ben.evaluate(() => larkspur.files()), []);
});

test("the demo's captions follow Rosa's team", async (t) => {
  const { browser, url } = await morning(t);
  const page = await browser(url);
  const [ben, caption] = [page.frameLocator("[name=ben]"), page.locator("figcaption", { hasText: "Cleo" })];
  await sees(page.frameLocator("[name=cleo]"), "All saved");
  await sees(caption, "outside");
  await go(ben, "Teams");
  await addToTeam(ben.getByRole("region", { name: "Rosa Marchetti" }), "Cleo Park");
  await sees(caption, "inside");
});
