/** Shifts, notes and care teams. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  OPEN_SHIFT,
  ROSA,
  SEEDED_NOTE,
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

test("two offline nurses claim one shift, and both see one winner", async (t) => {
  const { ben, cleo } = await morning(t);
  for (const page of [ben, cleo]) {
    await setOffline(page, true);
    await press(card(page, OPEN_SHIFT), "Claim");
    await sees(card(page, OPEN_SHIFT), "You");
    await sees(page, "1 on this phone");
  }
  await setOffline(cleo, false);
  await sees(cleo, "All saved");
  await setOffline(ben, false);
  await sees(card(ben, OPEN_SHIFT), "Cleo Park");
  await sees(card(cleo, OPEN_SHIFT), "You");

  // Both phones hold the conflict, and only its owner is shown it.
  const conflicts = "SELECT * FROM circlestore_conflicts";
  await Promise.all([ben, cleo].map((page) => go(page, "Inbox")));
  await sees(card(ben, "Conflict"), "From Ben Okafor. Someone else got there first.");
  await sees(card(ben, "Conflict"), /Visit to Omar Haddad, .* 13:00/);
  await sees(ben.getByRole("region", { name: "Your changes" }), "Lost");
  assert.equal((await synced(cleo, conflicts)).length, 1);
  assert.equal(await card(cleo, "Conflict").count(), 0);
  await press(ben, "Dismiss");
  await sees(ben, "No conflicts");
  await synced(ben, conflicts);
  assert.deepEqual(await synced(cleo, conflicts), []);
});

test("the outsider sees the visit finished, and is never sent the note", async (t) => {
  const { ben, cleo } = await morning(t);
  await writeNote(ben, "Dizzy on standing", "Save and finish visit");
  await sees(card(cleo, ROSA), "Done");
  await openVisit(cleo, ROSA);
  await sees(cleo, "private to the care team");

  // The screen could merely be hiding it, so ask her database.
  const notes = await cleo.evaluate(() => larkspur.query("SELECT body FROM note"));
  assert.deepEqual(notes, [{ body: "Ate well and walked to the gate. Glucose 7.1." }]);
});

test("an outsider who starts a circle, adds the nurse and claims the patient gets no note", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  // She works from her browser's console, so nothing that the screens withhold stands in her way.
  const refusal = await cleo.evaluate(() => larkspur.createCircle("Mine").catch((error) => error.name));
  assert.equal(refusal, "NotPermitted");
  await agency.run("office", "creators", "everyone");
  await agency.run("office", "sync");
  await cleo.evaluate(() => larkspur.sync());
  const refusals = await cleo.evaluate(async () => {
    const [{ first }] = await larkspur.query("SELECT min(id) AS first FROM circlestore_circles");
    let circle;
    // At least once, and until her circle would be the first that a search by name finds.
    for (let tries = 0; tries < 8 && !(circle < first); tries++) {
      circle = await larkspur.createCircle("Rosa Marchetti");
      await larkspur.addMembers(circle, ["Ben Okafor"]);
    }
    const outcome = (sql) =>
      larkspur.execute(sql).then(
        () => "accepted",
        (error) => error.name,
      );
    return [
      await outcome(`REPLACE INTO care_team VALUES ('rosa', 'Rosa Marchetti', '${circle}')`),
      await outcome(`INSERT INTO care_team VALUES ('june', 'June Adeyemi', '${circle}')`),
      await outcome("DELETE FROM care_team"),
    ];
  });
  assert.deepEqual(refusals, Array(3).fill("NotPermitted"));
  // She also claims a patient who has no team, and gives Rosa's name to one whose team she is on.
  await cleo.evaluate(async () => {
    await larkspur.addMembers(await larkspur.createCircle("June Adeyemi"), ["Ben Okafor"]);
    await larkspur.execute("UPDATE patient SET name = 'Rosa Marchetti' WHERE id = 'walt'");
    await larkspur.sync();
  });
  await ben.evaluate(() => larkspur.sync());

  await openVisit(ben, "10:30 June Adeyemi");
  await sees(ben, "private to the care team");
  await press(ben, "Back");
  await card(ben, "15:30 Walter Hughes").waitFor();
  await writeNote(ben, "Fell in the night");
  await ben.evaluate(() => larkspur.sync());
  await go(ben, "Teams");
  await ben.getByRole("region", { name: "Walter Hughes" }).waitFor();
  assert.equal(await ben.getByRole("region", { name: "Rosa Marchetti" }).count(), 1);

  const note = "SELECT count(*) AS n FROM note WHERE body = 'Fell in the night'";
  assert.deepEqual(await cleo.evaluate((sql) => larkspur.sync().then(() => larkspur.query(sql)), note), [
    { n: 0 },
  ]);
  await agency.run("office", "sync");
  assert.deepEqual((await agency.run("office", "sql", note)).rows, [{ n: 1 }]);
});

test("the office starts a care team, and a nurse whom it adds can write for that patient", async (t) => {
  const { agency, url, linked, cleo } = await morning(t);
  const office = await linked(`${url}app/#join=${await agency.code("office")}`);
  await go(office, "Office");
  await press(office, "Care teams");
  await office.getByLabel("Patient").selectOption("june");
  await press(office, "Start");
  const team = office.getByRole("region", { name: "June Adeyemi" });
  await addToTeam(team, "Cleo Park");
  await openVisit(cleo, "10:30 June Adeyemi");
  await cleo.getByLabel("Note").waitFor();
});

test("being added shows the team's history, and being removed hides it and deletes nothing", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  const team = ben.getByRole("region", { name: "Rosa Marchetti" });
  await go(ben, "Teams");
  await addToTeam(team, "Cleo Park");
  await openVisit(cleo, ROSA);
  await sees(cleo, SEEDED_NOTE);
  await writeNote(cleo, "Covered for Ben");
  await sees(cleo, "All saved");

  const removing = () => press(team.getByRole("group", { name: "Cleo Park" }), "Remove");
  assert.match(await answering(ben, false, removing), /Take Cleo Park off the care team of Rosa/);
  assert.deepEqual(await synced(ben, "SELECT * FROM circlestore_outbox WHERE kind = 'remove'"), []);
  await answering(ben, true, removing);
  await sees(cleo, "You have left a care team");
  await sees(cleo, "private to the care team");
  assert.equal((await cleo.evaluate(() => larkspur.query("SELECT * FROM note"))).length, 1);

  await openVisit(ben, ROSA);
  await Promise.all([SEEDED_NOTE, "Covered for Ben", "Warfarin"].map((text) => sees(ben, text)));
  await agency.run("office", "sync");
  assert.equal((await agency.run("office", "sql", "SELECT * FROM note")).rows.length, 3);
});

test("with no network at all, the app starts again and keeps its pending writes", async (t) => {
  const { agency, server, ben, cleo } = await morning(t);
  await ben.evaluate(() => navigator.serviceWorker.ready);
  server.close().closeAllConnections();
  await agency.relay.kill();
  await writeNote(ben, "Written in the lift", "Save and finish visit");

  await ben.reload();
  await sees(ben, "1 on this phone");
  await openVisit(ben, ROSA);
  await sees(ben, "Written in the lift");

  await agency.relay.start();
  await sees(ben, "All saved");
  await sees(card(cleo, ROSA), "Done");
});

test("offline takings of stock add up, and only one nurse gets the last strip", async (t) => {
  const { ben, cleo } = await morning(t);
  for (const page of [ben, cleo]) {
    await setOffline(page, true);
    await go(page, "Supplies");
    for (const item of ["Gloves", "INR"]) await press(card(page, item), "Take one");
    await sees(page, "2 on this phone");
  }
  await setOffline(ben, false).then(() => sees(ben, "All saved"));
  await setOffline(cleo, false).then(() => sees(cleo, "1 not applied"));
  await Promise.all([ben, cleo].map((page) => sees(card(page, "Gloves"), "22")));
  await go(cleo, "Inbox");
  await sees(card(cleo, "Conflict"), "less than no stock");
});

test("a medication list comes back with its patient after a mistaken delete", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  const mistake = () => agency.run("cleo", "sql", "DELETE FROM patient WHERE id = 'rosa'");
  await agency.run("cleo", "sync");
  await assert.rejects(mistake(), { stdout: /NotPermitted/ });
  // Once she is in the office she may, though she is still not on Rosa's team.
  await agency.run("office", "admin", "add", "Cleo Park");
  await agency.run("office", "sync");
  await agency.run("cleo", "sync");
  await mistake();
  await agency.run("cleo", "sync");
  await go(ben, "Inbox");
  await sees(card(ben, "Conflict"), "Warfarin");
  await press(ben, "Bring back");
  await openVisit(ben, ROSA);
  await sees(ben, "Warfarin");
  await go(cleo, "Inbox");
  await sees(cleo, "No conflicts");
});

test("the bar of a care team with 40,000 notes fills in steps", async (t) => {
  const { agency, cleo } = await morning(t);
  const notes = `WITH RECURSIVE series (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 4000)
    INSERT INTO note (circle, visit, body) SELECT circle, visit, hex(randomblob(40)) FROM series,
      (SELECT circle, visit FROM note WHERE body LIKE '${SEEDED_NOTE}%')`;
  for (let write = 0; write < 10; write++) await agency.run("office", "sql", notes);
  await agency.run("office", "sync");
  await cleo.evaluate(() => {
    window.shares = new Set();
    const look = () => document.querySelectorAll("progress").forEach((bar) => window.shares.add(bar.value));
    new MutationObserver(look).observe(document.body, { subtree: true, childList: true, attributes: true });
  });
  await agency.run("office", "circle", "add", "Rosa Marchetti", "Cleo Park");
  await agency.run("office", "sync");
  await cleo.waitForFunction(() => window.shares.size > 0 && !document.querySelector("progress"));
  const shares = await cleo.evaluate(() => [...window.shares]);
  assert.ok(shares.filter((share) => share > 0.05 && share < 0.95).length >= 4, String(shares));
});

test("the demo's page shows both nurses beside the relay's sealed log", async (t) => {
  const { browser, url } = await morning(t);
  const page = await browser(url);
  await sees(page.frameLocator("[name=ben]"), "Ben Okafor");
  await sees(page.frameLocator("[name=cleo]"), "Cleo Park");
  await sees(page.getByRole("table"), /\d+ B [0-9a-f]{32}/);
});
