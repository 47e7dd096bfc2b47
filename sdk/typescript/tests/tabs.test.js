/** What only a browser has: tabs that share a device and die at any moment, restarts, and its own storage. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Relay } from "../../conformance/relay.mjs";
import { Browser } from "./rig/platforms.js";
import { newStore } from "./rig/store.js";

const ADD = "INSERT INTO claim (shift, nurse) VALUES (uuid7(), ?) RETURNING id";
let relay, browser, first;

before(async () => (relay = await new Relay().start()));
after(() => relay.kill());
afterEach(() => browser.close());
beforeEach(async () => {
  browser = await Browser.start();
  first = await browser.openTab();
  await first.run(async (context, store) => {
    context.device = await context.sdk.create("ada", store);
  }, newStore(relay));
});

async function anotherTab(options = {}) {
  const tab = await browser.openTab();
  await tab.run(async (context, options) => {
    context.device = await context.sdk.open("ada", options);
  }, options);
  return tab;
}

/** Ends the tab's process, with its worker, wherever that has got to. */
async function crash({ page }) {
  const session = await browser.context.newCDPSession(page);
  await Promise.all([page.waitForEvent("crash"), void session.send("Page.crash").catch(() => {})]);
  await page.close();
}

/** Writes without a pause until `context.stop`, and notes what was acknowledged. Any number can be written twice. */
function keepWriting(context, { label, ADD }) {
  const { device } = context;
  const ways = [
    (name) => device.execute(ADD, [name]).then(({ rows }) => rows),
    (name) => device.transaction((transaction) => transaction.query(ADD, [name])).then(({ value }) => value),
    async (name) => [{ id: await device.createCircle(name) }],
  ];
  context.acknowledged = [];
  context.writing = (async () => {
    for (let count = 0; !context.stop; count++) {
      const name = `${label} ${count}`;
      const way = ways[count % 16 === 15 ? 2 : count % 2];
      try {
        context.acknowledged.push(`${name} ${(await way(name))[0].id}`);
      } catch (error) {
        if (error.name !== "RolledBack") throw error;
      }
    }
  })();
}

async function stopWriting(context) {
  context.stop = true;
  await context.writing;
  return context.acknowledged;
}

async function everythingWritten({ device }) {
  const sql = `SELECT nurse || ' ' || id AS line FROM claim UNION ALL SELECT name || ' ' || id FROM circlestore_circles`;
  return (await device.query(sql)).map(({ line }) => line).sort();
}

test("as owners close and crash under load, each acknowledged write applies once, and no other does", async () => {
  const owners = [first];
  while (owners.length < 12) owners.push(await anotherTab());
  const writers = [await anotherTab(), await anotherTab(), await anotherTab()];
  await Promise.all(writers.map((tab, at) => tab.run(keepWriting, { label: `tab ${at}`, ADD })));

  const ends = [crash, crash, ({ page }) => page.close(), (tab) => tab.run(({ device }) => device.close())];
  for (const [at, owner] of owners.entries()) {
    await writers[0].run(async ({ acknowledged }) => {
      for (const { length } = acknowledged; acknowledged.length < length + 5;) await new Promise(setTimeout);
    });
    await sleep(Math.random() * 20);
    await ends[at % ends.length](owner);
  }
  const acknowledged = (await Promise.all(writers.map((tab) => tab.run(stopWriting)))).flat().sort();
  assert.deepEqual(await writers[1].run(everythingWritten), acknowledged);

  await writers[2].run(async (context) => {
    const { code } = await context.device.link();
    await context.device.sync();
    context.device = await context.sdk.join("another", code, { expect: "link" });
  });
  assert.deepEqual(await writers[2].run(everythingWritten), acknowledged);
});

for (const heir of ["the writer's own tab", "a third tab"]) {
  test(`a write whose answer died with the owner is answered by ${heir}, and not made again`, async () => {
    if (heir === "a third tab") await anotherTab();
    const second = await anotherTab();
    const [worker] = first.page.workers();
    await worker.evaluate(() => {
      globalThis.answered = new Promise((resolve) => {
        BroadcastChannel.prototype.postMessage = (message) => message.answer && resolve(message.answer);
      });
    });
    const written = second.run(({ device }, ADD) => device.execute(ADD, ["once"]), ADD);
    const { value: lost } = JSON.parse(await worker.evaluate(() => globalThis.answered));
    await crash(first);

    const { rows, write } = await written;
    assert.deepEqual([rows, write], [[{ id: lost.rows[0][0] }], lost.write]);
    assert.deepEqual(await second.run(({ device }) => device.query("SELECT id FROM claim")), rows);
  });
}

/** The first tab does what a second asks, and dies before its answer has left. Gives both answers. */
async function withAnswerLost(second, ask, answersToPass = 0) {
  const [worker] = first.page.workers();
  await worker.evaluate((left) => {
    const post = BroadcastChannel.prototype.postMessage;
    globalThis.answered = new Promise((resolve) => {
      BroadcastChannel.prototype.postMessage = function (message) {
        return message.answer && left-- <= 0 ? resolve(message.answer) : post.call(this, message);
      };
    });
  }, answersToPass);
  const repeated = second.run(ask);
  const { value: lost } = JSON.parse(await worker.evaluate(() => globalThis.answered));
  await crash(first);
  return [lost, await repeated];
}

for (const [call, ask, answersToPass] of [
  ["statement", ({ device }) => device.execute("INSERT INTO local__draft VALUES (1)"), 0],
  [
    "transaction",
    ({ device }) => device.transaction((it) => it.execute("INSERT INTO local__draft VALUES (1)")),
    2,
  ],
]) {
  test(`a local ${call} whose answer died with the owner succeeds, and applies once`, async () => {
    await first.run(({ device }) => device.declareLocal("CREATE TABLE local__draft (body)"));
    const second = await anotherTab();
    await withAnswerLost(second, ask, answersToPass);
    assert.equal((await second.run(({ device }) => device.query("SELECT * FROM local__draft"))).length, 1);
  });
}

for (const [call, ask] of Object.entries({
  invite: ({ device }) => device.invite("Bo"),
  nameCustodian: ({ device }) => device.nameCustodian("Safe"),
  undoDelete: ({ device, deleted }) => device.undoDelete(deleted),
  dismiss: ({ device, deleted }) => device.dismiss(deleted),
  declareLocal: ({ device }) => device.declareLocal("CREATE TABLE local__draft (body)").then(() => null),
})) {
  test(`the next owner gives the answer to ${call} that died with the last`, async () => {
    const second = await anotherTab();
    await second.run(async (context) => {
      context.deleted = (await context.device.execute("DELETE FROM supply")).write;
      await context.device.verdict(context.deleted);
    });
    const [lost, repeated] = await withAnswerLost(second, ask);
    assert.deepEqual(repeated, lost);
  });
}

test("waits and live queries fail when their tab's worker has died", async () => {
  await first.run(async (context, ADD) => {
    const { device } = context;
    await device.setOnline(false);
    const { write } = await device.execute(ADD, ["Ada"]);
    device.saved(write).catch((error) => (globalThis.waited = error.name));
    device.watch("SELECT 1", [], Object, (error) => (globalThis.watched = error.name));
    await device.status();
  }, ADD);
  await first.page.workers()[0].evaluate(() => void setTimeout(() => reportError("expected by the test")));
  await first.page.waitForFunction(() => globalThis.waited === "Crashed" && globalThis.watched === "Crashed");
});

for (const [file, expected] of Object.entries({ "worker.js": 1, "circlestore_wasm_bg.wasm": 2 })) {
  test(`a tab takes over although its first download of ${file} is cut off`, async () => {
    let downloads = 0;
    await browser.context.route(`**/${file}`, (route) =>
      ++downloads > 1 ? route.continue() : route.abort(),
    );
    const second = await anotherTab();
    await first.page.close();
    await second.run(({ device }, ADD) => device.execute(ADD, ["second"]), ADD);
    assert.equal(downloads, expected);
  });
}

test("a tab takes over when the app's own server cannot be reached", async () => {
  const second = await anotherTab();
  await browser.context.route("**", (route) => route.abort());
  await first.page.close();
  assert.equal((await second.run(({ device }, ADD) => device.execute(ADD, ["second"]), ADD)).changes, 1);
});

const freeze = () => void document.dispatchEvent(new Event("freeze"));
const resume = () => void document.dispatchEvent(new Event("resume"));

test("writing tabs that freeze in turn hand over, offline too, and each write applies once", async () => {
  const tabs = [first, await anotherTab()];
  await browser.context.route("**", (route) => route.abort());
  await Promise.all(tabs.map((tab, at) => tab.run(keepWriting, { label: `tab ${at}`, ADD })));
  for (let turn = 0; turn < 6; turn++) {
    await tabs[turn % 2].run(freeze);
    await tabs[1 - (turn % 2)].run(async ({ acknowledged }) => {
      for (const { length } = acknowledged; acknowledged.length < length + 5;) await new Promise(setTimeout);
    });
    await tabs[turn % 2].run(resume);
  }
  const acknowledged = (await Promise.all(tabs.map((tab) => tab.run(stopWriting)))).flat().sort();
  assert.deepEqual(await first.run(everythingWritten), acknowledged);
});

// An expected failure: see journal/bugs/K85-a-suspended-tab-holds-up-the-others.md.
test("a tab writes while the owner is suspended with no event", { todo: true }, async () => {
  const second = await anotherTab();
  await second.run((context) => {
    context.hasStopped = new Promise((hear) => (new BroadcastChannel("stopped").onmessage = hear));
  });
  const [owner] = first.page.workers();
  const resumed = owner.evaluate(() => {
    new BroadcastChannel("stopped").postMessage("");
    for (const end = Date.now() + 5000; Date.now() < end;);
    return Date.now();
  });
  const written = await second.run(async ({ device, hasStopped }, ADD) => {
    await hasStopped;
    await device.execute(ADD, ["second"]);
    return Date.now();
  }, ADD);
  assert.ok(written < (await resumed), "it has waited for the owner");
});

test("a live query sees other tabs' writes, before and after a hand-over", async () => {
  const [second, third] = [await anotherTab(), await anotherTab()];
  await third.run(({ device }) => {
    device.watch("SELECT count(*) AS claims FROM claim", [], ([{ claims }]) => (globalThis.claims = claims));
  });
  await first.run(({ device }, ADD) => device.execute(ADD, ["first"]), ADD);
  await third.page.waitForFunction(() => globalThis.claims === 1);
  await first.page.close();
  await second.run(({ device }, ADD) => device.execute(ADD, ["second"]), ADD);
  await third.page.waitForFunction(() => globalThis.claims === 2);
});

test("a live query that does not compile at a hand-over gives rows once it does", async () => {
  const second = await anotherTab();
  const migrate = async ({ device }, sql) => void (await device.verdict(await device.migrate(sql)));
  await first.run(migrate, "CREATE VIEW answer AS SELECT 1 AS n");
  await second.run(({ device }) => {
    const show = (it) => (globalThis.shown = it.name ?? it[0].n);
    device.watch("SELECT n FROM answer", [], show, show);
  });
  await second.page.waitForFunction(() => globalThis.shown === 1);
  await first.run(migrate, "DROP VIEW answer");
  await first.page.close();
  await second.run(migrate, "CREATE VIEW answer AS SELECT 2 AS n");
  await second.page.waitForFunction(() => globalThis.shown === 2);
});

test("a device taken offline stays so for a new tab, and under a new owner", async () => {
  await first.run(({ device }) => device.setOnline(false));
  const second = await anotherTab();
  await first.page.close();
  const outcome = await second.run(({ device }) =>
    device.sync().catch(({ name }) => [name, device.connection]),
  );
  assert.deepEqual(outcome, ["RelayUnreachable", "offline"]);
});

test("the transaction of a tab that dies is rolled back, and holds up no other", async () => {
  const second = await anotherTab();
  await second.run(
    ({ device }) =>
      new Promise((begun) => {
        device.transaction(async (transaction) => {
          await transaction.execute("DELETE FROM supply");
          begun();
          for (;;) await transaction.query("SELECT 1");
        });
      }),
  );
  await crash(second);
  assert.deepEqual(await first.run(({ device }) => device.query("SELECT qty FROM supply")), [{ qty: 100 }]);
});

test("pending writes survive a restart of the browser, whose files show none of them", async () => {
  const secret = "Mrs Okafor has stopped her warfarin";
  await first.run(
    async ({ device }, [ADD, secret]) => {
      await device.setOnline(false);
      await device.execute(ADD, [secret]);
      const control = await (
        await navigator.storage.getDirectory()
      ).getFileHandle("control", { create: true });
      const writable = await control.createWritable();
      await writable.write("a file in the clear");
      await writable.close();
    },
    [ADD, secret],
  );
  await browser.context.close();

  const entries = readdirSync(browser.profile, { recursive: true, withFileTypes: true });
  const files = entries
    .filter((entry) => entry.isFile())
    .map((entry) => readFileSync(join(entry.parentPath, entry.name)));
  const onDisk = (text) => files.some((file) => file.includes(text));
  assert.deepEqual(["a file in the clear", secret, "nurse TEXT NOT NULL"].map(onDisk), [true, false, false]);

  await browser.launch();
  const states = await (
    await anotherTab({ online: false })
  ).run(async ({ device }) => {
    const { id, state } = (await device.outbox()).at(-1);
    await device.setOnline(true);
    return [state, (await device.verdict(id)).state, await device.query("SELECT nurse FROM claim")];
  });
  assert.deepEqual(states, ["pending", "applied", [{ nurse: secret }]]);
});

test("a device that is open cannot be erased", async () => {
  assert.equal(await first.run(({ sdk }) => sdk.erase("ada").catch(({ name }) => name)), "Busy");
});

test("a device rests only while all of its tabs are off screen, also after its owner has gone", async () => {
  const show = (tab, onScreen) => tab.run(({ device }, onScreen) => device.setOnScreen(onScreen), onScreen);
  const resting = () => relay.metric("resting_devices");
  const until = async (devices) => {
    while ((await resting()) !== devices) await sleep(20);
  };
  const [second, third] = [await anotherTab(), await anotherTab()];
  for (const tab of [first, second]) await show(tab, false);
  await first.run(({ device }) => device.sync());
  await sleep(500);
  assert.equal(await resting(), 0);

  await third.page.close();
  await until(1);
  await show(second, true);
  await until(0);
  await show(second, false);
  await crash(first);
  await second.run(({ device }) => device.sync());
  await until(1);
});

test("a script without the key learns nothing from the tabs' channels, and can make the device do nothing", async () => {
  const [owner, other, stranger] = [
    await browser.openTab(),
    await browser.openTab(),
    await browser.openTab(),
  ];
  const code = await first.run(async ({ device }) => {
    const { id, code } = await device.link();
    return device.saved(id).then(() => code);
  });
  await stranger.run(() => {
    globalThis.heard = [];
    globalThis.channels = ["requests", "caller/x"].map(
      (name) => new BroadcastChannel(`circlestore-keyed/${name}`),
    );
    for (const channel of channels) channel.onmessage = ({ data }) => heard.push(data);
  });
  await owner.run(async (context, code) => {
    context.device = await context.sdk.join("keyed", code, {
      key: new Uint8Array(32).fill(7),
      expect: "link",
    });
  }, code);
  await other.run(async ({ sdk }, ADD) => {
    const device = await sdk.open("keyed", { key: new Uint8Array(32).fill(7) });
    await device.execute(ADD, ["SECRET"]);
    await device.execute(ADD, ["SECRET"]);
    await device.close();
  }, ADD);

  // She plays again all that she has heard, and then asks for herself. The owner answers in order.
  await stranger.run(() => {
    heard.forEach((message) => channels[0].postMessage(message));
    globalThis.recorded = heard.length;
    const command = JSON.stringify({ command: "query", sql: "SELECT nurse FROM claim", parameters: [] });
    channels[0].postMessage({ call: "run", command, caller: "x", request: 1, oldest: 1 });
  });
  await stranger.page.waitForFunction(() => heard.length > recorded);
  const heard = await stranger.run(() => JSON.stringify(heard));
  assert.deepEqual(
    ["BwcHBwcH", code, "SECRET"].filter((it) => heard.includes(it)),
    [],
  );
  assert.equal((await owner.run(({ device }) => device.query("SELECT * FROM claim"))).length, 2);
  const failures = await stranger.run(({ sdk }) =>
    Promise.all(
      [{}, { key: new Uint8Array(32) }].map((options) => sdk.open("keyed", options).catch((it) => it.name)),
    ),
  );
  assert.deepEqual(failures, ["WrongKey", "WrongKey"]);
});

test("a device that has a key is handed over under load, and each acknowledged write applies once", async () => {
  await first.run(async (context, store) => {
    context.device = await context.sdk.create("keyed", store, { key: new Uint8Array(32) });
  }, newStore(relay));
  const [heir, writer] = [await browser.openTab(), await browser.openTab()];
  for (const tab of [heir, writer])
    await tab.run(
      async (context) => void (context.device = await context.sdk.open("keyed", { key: new Uint8Array(32) })),
    );
  await writer.run(keepWriting, { label: "tab", ADD });
  for (const owner of [first, heir]) {
    await writer.run(async ({ acknowledged }) => {
      for (const { length } = acknowledged; acknowledged.length < length + 5;) await new Promise(setTimeout);
    });
    await crash(owner);
  }
  const acknowledged = (await writer.run(stopWriting)).sort();
  assert.deepEqual(await writer.run(everythingWritten), acknowledged);
});

test("opening a device asks the browser not to evict it, and does not wait for the answer", async () => {
  const tab = await browser.openTab();
  const asked = await tab.run(async ({ sdk }) => {
    let asked = 0;
    navigator.storage.persist = () => new Promise(() => asked++);
    await (await sdk.open("ada")).close();
    return asked;
  });
  assert.equal(asked, 1);
});
