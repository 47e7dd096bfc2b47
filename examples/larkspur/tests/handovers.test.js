/** Work that reaches the team although its author could no longer send it. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { WALTER, answering, card, go, morning, openVisit, press, sees, setOffline } from "./morning.js";

test("a removed nurse's dose and note are handed over, and the manager adds one and dismisses the other", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  await agency.run("office", "circle", "add", "Walter Hughes", "Ben Okafor", "--manager");
  await setOffline(cleo, true);
  await openVisit(cleo, WALTER);
  await press(cleo, "Give");
  await cleo.getByLabel("Note").fill("Short of breath");
  await press(cleo, "Save note");
  await sees(cleo, "2 on this phone");
  await agency.run("office", "circle", "remove", "Walter Hughes", "Cleo Park");
  await agency.run("office", "sync");
  await setOffline(cleo, false);
  await go(cleo, "Inbox");
  for (const hasText of ["Metformin", "Short of breath"])
    await sees(card(cleo, "Not saved").filter({ hasText }), "It has been handed over");

  await go(ben, "Inbox");
  const [dose, note] = ["Metformin", "Short of breath"].map((hasText) =>
    card(ben, "Handed over").filter({ hasText }),
  );
  await sees(dose, /Visit to Walter Hughes, .* 15:30/);
  await sees(note, "From Cleo Park");
  await setOffline(ben, true);
  await press(dose, "Add to the records").then(() => dose.waitFor({ state: "detached" }));
  await answering(ben, true, () => press(note, "Dismiss"));
  await sees(ben, "No conflicts need anyone's attention");
  await ben.waitForFunction(async () => (await larkspur.query("SELECT * FROM local__work")).length === 2);
  await setOffline(ben, false);
  await sees(ben, "All saved");
  await sees(ben.getByLabel("Your changes"), /^A dose$/);
  await openVisit(ben, WALTER);
  await sees(ben, "Given by Cleo");
  assert.equal(await ben.getByText("Short of breath").count(), 0);
});
