/** The app in headless Chromium. Each nurse has a browser profile, and so a device, of her own. */

import { chromium } from "playwright-core";

import { scratch } from "../../../sdk/conformance/relay.mjs";
import { Agency } from "../demo/agency.js";
import { serve } from "../demo/server.js";

export const ROSA = "09:00 Rosa Marchetti";
export const WALTER = "15:30 Walter Hughes";
export const OPEN_SHIFT = "13:00 Omar Haddad";
export const SEEDED_NOTE = "Bruising on the left forearm";

export async function morning(t) {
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

export const sees = (place, text) => place.getByText(text).first().waitFor();
export const press = (place, name) => place.getByRole("button", { name }).first().click();
export const go = (page, tab) => press(page.getByRole("navigation"), tab);
export const card = (page, name) => page.getByRole("article", { name });
export const synced = (page, sql) =>
  page.evaluate((sql) => larkspur.sync().then(() => larkspur.query(sql)), sql);

/** Answers the question that an action brings up, and returns it. */
export async function answering(page, accepts, action) {
  const asked = page.waitForEvent("dialog").then(async (dialog) => {
    await (accepts ? dialog.accept() : dialog.dismiss());
    return dialog.message();
  });
  return (await Promise.all([asked, action()]))[0];
}

export async function addToTeam(team, name) {
  await press(team, "Add a colleague");
  await team.getByLabel("Colleague").selectOption({ label: name });
  await press(team, "Add");
}

export async function setOffline(page, offline) {
  await page.getByRole("switch").click();
  await page.locator(offline ? ":checked[role=switch]" : ":not(:checked)[role=switch]").waitFor();
}

export async function openVisit(page, name) {
  await go(page, "Today");
  await press(card(page, name), name);
}

export async function writeNote(page, text, button = "Save note") {
  await openVisit(page, ROSA);
  await page.getByLabel("Note").fill(text);
  await press(page, button);
  await page.getByRole("paragraph").filter({ hasText: text }).waitFor();
}
