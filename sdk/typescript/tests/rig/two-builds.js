/** A place in Node and one in Chromium, which the tests of the importing file share. */

import { after, before } from "node:test";

import { Relay } from "../../../conformance/relay.mjs";
import { Browser, inNode } from "./platforms.js";

export let node, tab;
let relay, browser;

before(async () => {
  [relay, browser, node] = await Promise.all([new Relay().start(), Browser.start(), inNode()]);
  tab = await browser.openTab();
});
after(() => Promise.all([browser.close(), node.close()]).finally(() => relay.kill()));

export const onBoth = (work, argument) => Promise.all([node, tab].map((place) => place.run(work, argument)));

/** Leaves an admin's `device` of one new store in each place. */
export async function shareStore(schema, [founder, joiner]) {
  const found = async (context, store) => {
    await context.device?.close();
    context.device = await context.sdk.create(context.at(crypto.randomUUID()), store);
    context.devices.push(context.device);
    const invitation = await context.device.invite("Bo", { admin: true });
    await context.device.saved(invitation.id);
    return invitation.code;
  };
  const join = async (context, code) => {
    await context.device?.close();
    context.device = await context.sdk.join(context.at(crypto.randomUUID()), code);
    context.devices.push(context.device);
  };
  await joiner.run(join, await founder.run(found, { relays: [relay.url], schema, user: "Ada" }));
  await syncBoth();
}

/** The first round sends each one's writes, and the second fetches the other's. */
export async function syncBoth() {
  for (let round = 0; round < 2; round++) await onBoth(({ device }) => device.sync());
}

export const migrate = async ({ device }, ddl) => {
  try {
    return (await device.verdict(await device.migrate(ddl))).error ?? "applied";
  } catch (error) {
    return error.name;
  }
};
