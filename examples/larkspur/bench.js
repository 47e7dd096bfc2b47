/** How long a tap takes on a phone that holds a large agency. Run it with `./run bench` in this folder. */

import { chromium } from "playwright-core";

import { scratch } from "../../sdk/conformance/relay.mjs";
import { Agency } from "./demo/agency.js";
import { serve } from "./demo/server.js";

const [PATIENTS, VISITS_A_DAY, DAYS, IN_A_WRITE, ROUNDS] = [60_000, 30_000, 3, 10_000, 15];

async function fill(agency) {
  const series = (from) =>
    `WITH RECURSIVE n (i) AS (SELECT ${from} UNION ALL SELECT i + 1 FROM n LIMIT ${IN_A_WRITE})`;
  for (let from = 0; from < PATIENTS; from += IN_A_WRITE) {
    const values = "'p' || i, 'M' || i, char(65 + i % 26) || 'bel ' || i, 'Harbour'";
    await agency.run("office", "sql", `${series(from)} INSERT INTO patient SELECT ${values} FROM n`);
  }
  for (let from = 0; from < DAYS * VISITS_A_DAY; from += IN_A_WRITE) {
    const day = `date('now', 'localtime', (i / ${VISITS_A_DAY} - 1) || ' days')`;
    const time = "printf(' %02d:%02d', 6 + i % 14, i % 59)";
    const values = `'p' || (i * 7 % ${PATIENTS}), ${day} || ${time}, iif(i % 10, 'Carer ' || i, NULL)`;
    const insert = `INSERT INTO visit (patient, starts_at, carer) SELECT ${values} FROM n`;
    await agency.run("office", "sql", `${series(from)} ${insert}`);
  }
  await agency.run("office", "sync");
}

/** From a click until the frame in which `selector` finds more elements than before. */
const tap = (button, selector) =>
  button.evaluate(async (button, selector) => {
    const count = () => document.querySelectorAll(selector).length;
    const [before, began] = [count(), performance.now()];
    button.click();
    do await new Promise(requestAnimationFrame);
    while (count() <= before);
    return performance.now() - began;
  }, selector);

const agency = await Agency.open();
await fill(agency);
const { server, url } = await serve(agency);
const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
const context = await chromium.launchPersistentContext(scratch(), { executablePath });
context.setDefaultTimeout(300_000);
const page = await context.newPage();
await page.goto(`${url}app/#join=${await agency.code("ben")}`);
const button = (name) => page.getByRole("button", { name }).first();
await button("I made it on my own phone").click();
await page.getByText("All saved").waitFor();

const times = { "open today's visits": [], "open a visit": [], "save a note": [], "claim a shift": [] };
const [today, visit, note, claim] = Object.values(times);
for (let round = 0; round < ROUNDS; round++) {
  await button("Supplies").click();
  today.push(await tap(button("Today"), "article time"));
  visit.push(await tap(button("09:00 Rosa Marchetti"), "section p"));
  await page.getByLabel("Note").fill("Slept well");
  note.push(await tap(button("Save note"), "section p"));
  await button("Today").click();
  await page.getByLabel("Which visits").selectOption("Open");
  // Nobody can be booked twice at one time, so each claim is given back.
  claim.push(await tap(button("Claim"), ".mine"));
  await page.evaluate(() =>
    larkspur.execute("UPDATE visit SET carer = NULL WHERE carer = circlestore_user() AND patient LIKE 'p%'"),
  );
}
console.log("| tap | median, ms | longest, ms |\n| --- | ---: | ---: |");
for (const [name, all] of Object.entries(times)) {
  all.sort((a, b) => a - b);
  console.log(`| ${name} | ${Math.round(all[ROUNDS >> 1])} | ${Math.round(all.at(-1))} |`);
}
await context.close();
await agency.close();
server.close().closeAllConnections();
