/** The app in headless Chromium. Each nurse has a browser profile, and so a device, of her own. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { chromium } from "playwright-core";

import { scratch } from "../../../sdk/conformance/relay.mjs";
import { Agency } from "../demo/agency.js";
import { serve } from "../demo/server.js";

const ROSA = "09:00 Rosa Marchetti";
const WALTER = "15:30 Walter Hughes";
const OPEN_SHIFT = "13:00 Omar Haddad";
const SEEDED_NOTE = "Bruising on the left forearm";

async function morning(t) {
  const agency = await Agency.open();
  const { server, url } = await serve(agency);
  t.after(() => agency.close().then(() => server.close().closeAllConnections()));
  async function browser(address) {
    const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
    const context = await chromium.launchPersistentContext(scratch(), { executablePath });
    t.after(() => context.close());
    context.setDefaultTimeout(90_000);
    const page = await context.newPage();
    await page.goto(address);
    return page;
  }
  async function linked(address) {
    const page = await browser(address);
    await press(page, "I made it on my own phone");
    return page;
  }
  const phone = async (who) => linked(`${url}app/#join=${await agency.code(who)}`);
  const [ben, cleo] = await Promise.all([phone("ben"), phone("cleo")]);
  await Promise.all([ben, cleo].map((page) => sees(page, "All saved")));
  return { agency, server, url, browser, linked, ben, cleo };
}

const sees = (place, text) => place.getByText(text).first().waitFor();
const press = (place, name) => place.getByRole("button", { name }).first().click();
const go = (page, tab) => press(page.getByRole("navigation"), tab);
const card = (page, name) => page.getByRole("article", { name });
const synced = (page, sql) => page.evaluate((sql) => larkspur.sync().then(() => larkspur.query(sql)), sql);

/** Answers the question that an action brings up, and returns it. */
async function answering(page, accepts, action) {
  const asked = page.waitForEvent("dialog").then(async (dialog) => {
    await (accepts ? dialog.accept() : dialog.dismiss());
    return dialog.message();
  });
  return (await Promise.all([asked, action()]))[0];
}

async function addToTeam(team, name) {
  await press(team, "Add a colleague");
  await team.getByLabel("Colleague").selectOption({ label: name });
  await press(team, "Add");
}

async function setOffline(page, offline) {
  await page.getByRole("switch").click();
  await page.locator(offline ? ":checked[role=switch]" : ":not(:checked)[role=switch]").waitFor();
}

async function openVisit(page, name) {
  await go(page, "Today");
  await press(card(page, name), name);
}

async function writeNote(page, text, button = "Save note") {
  await openVisit(page, ROSA);
  await page.getByLabel("Note").fill(text);
  await press(page, button);
  await page.getByRole("paragraph").filter({ hasText: text }).waitFor();
}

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
  for (const page of [ben, cleo]) await setOffline(page, false).then(() => sees(page, "All saved"));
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

test("the demo's page shows both nurses beside the relay's sealed log", async (t) => {
  const { browser, url } = await morning(t);
  const page = await browser(url);
  await sees(page.frameLocator("[name=ben]"), "Ben Okafor");
  await sees(page.frameLocator("[name=cleo]"), "Cleo Park");
  await sees(page.getByRole("table"), /\d+ B [0-9a-f]{32}/);
});
