/** The API's behaviour, which is the same in Node and in a browser. */

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";

import { Relay } from "../../conformance/relay.mjs";
import { inBrowser, inNode } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

for (const [platform, start] of Object.entries({ Node: inNode, Chromium: inBrowser })) {
  describe(`in ${platform}`, () => {
    let relay, place;
    const returns = async (expected, work, argument) =>
      assert.deepEqual(await place.run(work, argument), expected);

    before(async () => ([relay, place] = await Promise.all([new Relay().start(), start()])));
    beforeEach(() => place.run(adaAndBo, newStore(relay)));
    afterEach(() =>
      place.run(({ devices }) => Promise.all(devices.splice(0).map((device) => device.close()))),
    );
    after(() => Promise.all([place.close(), relay.kill()]));

    test("an integer is a number while that is exact, and a bigint beyond", async () => {
      const values = [2 ** 53 - 1, 2n ** 53n, -(2n ** 63n), 1e300, 2 ** 60, 5e-324, -Infinity];
      const types = ["integer", "integer", "integer", "real", "real", "real", "real"];
      const expected = values.map((value, at) => ({ value, type: types[at] }));
      await returns(
        expected,
        async ({ ada }, values) => {
          const rows = values.map((value) => ada.query("SELECT ?1 AS value, typeof(?1) AS type", [value]));
          return (await Promise.all(rows)).flat();
        },
        values,
      );
    });

    test("the app can have the diagnostic log, which names a write and does not quote it", () =>
      returns([true, true, false], async ({ sdk, ada, names, devices }) => {
        await ada.close();
        const lines = [];
        const onEvent = (event) => event.type === "logged" && lines.push(`${event.level} ${event.line}`);
        const logging = await sdk.open(names.ada, { logLevel: "trace", onEvent });
        devices.push(logging);
        const { write } = await logging.execute("INSERT INTO supply (name, qty) VALUES ('morphine', 1)");
        await logging.verdict(write);
        return ["info a relay has welcomed the device", write, "morphine"].map((text) =>
          lines.join().includes(text),
        );
      }));

    test("no form of a row loses a column, whatever its name", () => {
      const arrays = { columns: ["a", "a", "a:1", "__proto__"], rows: [[1, 2, 3, 4]] };
      const objects = '[{"a":1,"a:2":2,"a:1":3,"__proto__":4}]';
      return returns([Array(4).fill(arrays), Array(4).fill(objects)], async ({ ada }) => {
        const sql = "SELECT 1 AS a, 2 AS a, 3 AS 'a:1', 4 AS __proto__";
        const done = await ada.execute(sql);
        const inTransaction = async (call) => (await ada.transaction((it) => it[call](sql))).value;
        const watched = (call) => new Promise((resolve) => ada[call](sql, [], resolve));
        const forms = async (suffix) => [
          await ada[`query${suffix}`](sql),
          await inTransaction(`query${suffix}`),
          await watched(`watch${suffix}`),
        ];
        return [
          [...(await forms("Arrays")), { columns: done.columns, rows: done.arrays }],
          [...(await forms("")), done.rows].map((rows) => JSON.stringify(rows)),
        ];
      });
    });

    test("an insert tells the key that it gave, and the counters pass over syncing", () =>
      returns([true, true, 2, null, 2n ** 62n], async ({ ada, bo }) => {
        await ada.verdict(await ada.migrate("CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT)"));
        const added = await ada.execute("INSERT INTO patient (name) VALUES ('Walter'), ('Rosa')");
        await bo.execute("UPDATE supply SET qty = 1");
        await bo.sync();
        await ada.sync();
        const sql = "SELECT id, last_insert_rowid(), changes() FROM patient WHERE name = 'Rosa'";
        const [[id, last, changes]] = (await ada.queryArrays(sql)).rows;
        const updated = await ada.execute("UPDATE patient SET name = ''");
        const large = await ada.execute("INSERT INTO patient (id) VALUES (?)", [2n ** 62n]);
        const ids = [updated.lastInsertRowid, large.lastInsertRowid];
        return [added.lastInsertRowid === id, last === id, changes, ...ids];
      }));

    test("a value that SQL cannot hold is refused, not bent", () =>
      returns(Array(5).fill("BadArgument"), ({ ada, nameOf }) => {
        const values = [2n ** 63n, NaN, undefined, new Date(), "\ud800"];
        return Promise.all(values.map((value) => nameOf(ada.query("SELECT ?", [value]))));
      }));

    test("a large blob reaches another device byte for byte", () =>
      returns(true, async ({ ada, bo }) => {
        const circle = await ada.createCircle("Team");
        const blob = Uint8Array.from({ length: 500_000 }, (_, at) => (at * at) >> 3);
        await ada.addMembers(circle, ["Bo"]);
        await ada.execute("INSERT INTO note (circle, author, body) VALUES (?, 'Ada', ?)", [circle, blob]);
        await ada.sync();
        await bo.sync();
        const [{ body }] = await bo.query("SELECT body FROM note");
        return body.length === blob.length && body.every((byte, at) => byte === blob[at]);
      }));

    test("a strict write that loses is listed, and another device restores it", () =>
      returns(["ChangedSinceRead", "applied", 7, 0, "NoSuchConflict"], async ({ ada, bo, nameOf }) => {
        await bo.sync();
        await bo.setOnline(false);
        const { write } = await bo.transaction((it) => it.execute("UPDATE supply SET qty = 7"), {
          strict: true,
        });
        await ada.execute("UPDATE supply SET qty = 50");
        await ada.sync();
        await bo.setOnline(true);
        await bo.sync();
        await ada.sync();
        const [{ error }] = await ada.conflicts();
        const { state } = await ada.verdict(await ada.restoreConflicts(write, { audience: "store" }));
        await bo.sync();
        const [{ qty }] = await bo.query("SELECT qty FROM supply");
        return [error, state, qty, (await bo.conflicts()).length, await nameOf(bo.dismissConflicts(write))];
      }));

    test("a row moves to a circle whose read-only member sees it and cannot change it", () =>
      returns([["Ada"], "NotPermitted"], async ({ ada, bo, nameOf }) => {
        const [from, to] = [await ada.createCircle("Drafts"), await ada.createCircle("Team")];
        await ada.addReadOnly("Team", ["Bo"]);
        await ada.execute("INSERT INTO note (circle, id, author) VALUES (?, 'n', 'Ada')", [from]);
        await ada.verdict(await ada.moveRow("note", ["n"], { from, to }));
        await bo.sync();
        const authors = (await bo.query("SELECT author FROM note")).map((row) => row.author);
        return [authors, await nameOf(bo.execute("DELETE FROM note"))];
      }));

    test("errors have the names that they have everywhere", () =>
      returns(
        [
          "InvalidSql",
          "SqlNotAllowed",
          "CheckFailed",
          "NotPermitted",
          "UnknownUser",
          "UnknownCircle",
          "BadCode",
          "NoDevice",
          "DeviceExists",
          "InsecureRelay",
          "InviteEnded",
        ],
        async ({ sdk, at, ada, bo, names, nameOf }, store) => {
          const used = await ada.invite("Cy");
          await ada.saved(used.id);
          await (await sdk.join(at("cy"), used.code)).close();
          return [
            await nameOf(ada.query("SELEKT")),
            await nameOf(ada.query("DELETE FROM supply")),
            await nameOf(ada.execute("UPDATE supply SET name = NULL")),
            await nameOf(bo.invite("Cy")),
            await nameOf(ada.revoke({ users: ["Nobody"] })),
            await nameOf(ada.leaveCircle("Nowhere")),
            await nameOf(sdk.join(at("unjoined"), "cs1_nonsense")),
            await nameOf(sdk.open(at("unjoined"))),
            await nameOf(sdk.create(names.ada, store)),
            await nameOf(sdk.create(at("plain"), { ...store, relays: ["ws://relay.invalid"] })),
            await nameOf(sdk.join(at("second"), used.code)),
          ];
        },
        newStore(relay),
      ));

    test("a transaction reads its own changes, and is one write", () =>
      returns({ value: 90, writes: 1, rows: [{ qty: 90 }, { qty: 10 }] }, async ({ ada, bo }) => {
        const before = (await ada.outbox()).length;
        const { value, write } = await ada.transaction(async (transaction) => {
          await transaction.execute("UPDATE supply SET qty = qty - 10");
          const [{ qty }] = await transaction.query("SELECT qty FROM supply");
          await transaction.execute("INSERT INTO supply VALUES ('used', ?)", [100 - qty]);
          return qty;
        });
        await ada.verdict(write);
        await bo.sync();
        const writes = (await ada.outbox()).length - before;
        return { value, writes, rows: await bo.query("SELECT qty FROM supply ORDER BY name") };
      }));

    test("a call made during a transaction waits for it, and is no part of its rollback", () =>
      returns(
        ["Error: changed my mind", [{ name: "gloves" }, { name: "outside" }]],
        async ({ ada, nameOf }) => {
          let outside;
          const failure = await nameOf(
            ada.transaction(async (transaction) => {
              await transaction.execute("INSERT INTO supply VALUES ('inside', 1)");
              outside = ada.execute("INSERT INTO supply VALUES ('outside', 1)");
              await transaction.query("SELECT 1");
              throw new Error("changed my mind");
            }),
          );
          await outside;
          return [failure, await ada.query("SELECT name FROM supply ORDER BY name")];
        },
      ));

    test("a transaction that awaits its own device is rolled back instead of hanging", () =>
      returns(["RolledBack", [{ qty: 100 }]], async ({ ada, nameOf }) => {
        const stuck = ada.transaction(async (transaction) => {
          await transaction.execute("DELETE FROM supply");
          await ada.query("SELECT 1");
        });
        return [await nameOf(stuck), await ada.query("SELECT qty FROM supply")];
      }));

    test("a live query follows local and remote writes, and no others, until it is ended", () =>
      returns([100, 99, 97], async ({ ada, bo }) => {
        const seen = [];
        const stop = bo.watch("SELECT qty FROM supply WHERE name = 'gloves'", [], ([{ qty }]) =>
          seen.push(qty),
        );
        const shows = async (qty) => {
          while (seen.at(-1) !== qty) await new Promise((resolve) => setTimeout(resolve, 5));
        };
        await shows(100);
        await bo.execute("UPDATE supply SET qty = qty - 1");
        await shows(99);
        await bo.execute("INSERT INTO supply VALUES ('masks', 1)");
        await bo.sync();
        await ada.execute("UPDATE supply SET qty = 97 WHERE name = 'gloves'");
        await shows(97);
        stop();
        await bo.execute("UPDATE supply SET qty = 0");
        await bo.sync();
        return seen;
      }));

    test("a live query that cannot run says why", () =>
      returns(
        "InvalidSql",
        ({ ada }) =>
          new Promise((resolve) =>
            ada.watch("SELECT * FROM absent", [], resolve, ({ name }) => resolve(name)),
          ),
      ));

    test("offline, writes stay pending across a reopening, and go out when the device is online again", () =>
      returns(
        ["offline", "RelayUnreachable", "Closed", "pending", 0, "applied", "connected"],
        async (context) => {
          const { sdk, ada, bo, names, devices, nameOf } = context;
          await bo.setOnline(false);
          const { write } = await bo.execute("INSERT INTO claim (shift, nurse) VALUES ('Monday', 'Bo')");
          const story = [bo.connection, await nameOf(bo.sync())];
          await bo.close();
          story.push(await nameOf(bo.status()));
          const again = await sdk.open(names.bo, { online: false });
          devices.push(again);
          await ada.sync();
          story.push((await again.outbox()).at(-1).state, (await ada.query("SELECT * FROM claim")).length);
          await again.setOnline(true);
          story.push((await again.verdict(write)).state);
          await again.sync();
          return [...story, again.connection];
        },
      ));

    test("a removed member is told of lost access, and a change without the right is rejected", () =>
      returns([true, "NotPermitted", true], async ({ ada, bo, next, nameOf }) => {
        const circle = await ada.createCircle("Team");
        await ada.verdict(await ada.addMembers("Team", [bo.user]));
        await bo.sync();
        const attempt = await bo.removeMembers(circle, ["Ada"]);
        const refusal = await nameOf(bo.saved(attempt));
        const lost = next(bo, (event) => event.type === "accessLost");
        await ada.removeMembers(circle, ["Bo"]);
        return [(await lost).audience === circle, refusal, await bo.dismiss(attempt)];
      }));

    test("a link is refused unless it is expected, and its maker is told of the new device", () =>
      returns(["WrongKindOfCode", true, true], async ({ sdk, at, bo, devices, next, nameOf }) => {
        const link = await bo.link();
        await bo.saved(link.id);
        const refusal = await nameOf(sdk.join(at("laptop"), link.code));
        const added = next(bo, (event) => event.type === "deviceAdded");
        const laptop = await sdk.join(at("laptop"), link.code, { expect: "any" });
        devices.push(laptop);
        const [{ device }, listed] = [await added, await laptop.devices()];
        return [
          refusal,
          device.id === laptop.id && device.linkedBy === bo.id,
          listed[0].id === bo.id && listed.at(-1).id === laptop.id,
        ];
      }));

    test("a circle's last member goes only with `destroy`, and a revocation without it only suspends", () =>
      returns(["WouldDestroy", "applied", "Suspended", true, true], async ({ ada, bo, nameOf }) => {
        await ada.createCircle("Solo");
        const refusal = await nameOf(ada.leaveCircle("Solo"));
        const { state } = await ada.verdict(await ada.leaveCircle("Solo", { destroy: true }));
        await ada.verdict(await ada.setCircleCreator(bo.user, true));
        await bo.sync();
        const circle = await bo.createCircle("Own");
        await bo.sync();
        await ada.verdict(await ada.revoke({ users: [bo.user] }));
        const suspension = [await nameOf(bo.sync()), (await bo.status()).suspended];
        const { content } = await ada.verdict(await ada.revoke({ users: [bo.user], destroy: true }));
        return [refusal, state, ...suspension, JSON.parse(content).empties.join() === circle];
      }));

    test("a person who is added before she joins enters with the manager's pass", () =>
      returns([0, 1], async ({ sdk, at, ada, bo, devices }) => {
        await ada.verdict(await ada.setCircleCreator(bo.user, true));
        const { id, code } = await ada.invite("Pia", { externalId: "7" });
        await ada.saved(id);
        await bo.sync();
        await bo.verdict(await bo.addMembers(await bo.createCircle("Own"), ["Pia"]));
        const pia = await sdk.join(at("pia"), code);
        devices.push(pia);
        const count = async () => (await pia.query("SELECT 1 FROM circlestore_circles")).length;
        const before = await count();
        await pia.verdict(await pia.enterWith(await bo.passFor("Pia")));
        await pia.sync();
        return [before, await count()];
      }));

    test("an admin begins and ends a restart", () =>
      returns(["applied", "applied"], async ({ ada }) => [
        (await ada.verdict(await ada.restartStore())).state,
        (await ada.verdict(await ada.endRestart())).state,
      ]));

    test("a user comes back with a replacement code, and is in her circle once she is confirmed", () =>
      returns(["WrongSafetyNumber", true, 0, 1], async ({ sdk, at, ada, bo, devices, nameOf }) => {
        const circle = await ada.createCircle("Ward");
        await ada.verdict(await ada.addMembers(circle, [bo.user]));
        const { id, code } = await ada.inviteReplacement(bo.user);
        await ada.saved(id);
        const phone = await sdk.join(at("new-phone"), code, { expect: "replacement" });
        devices.push(phone);
        const count = async () =>
          (await phone.query("SELECT 1 FROM circlestore_circles WHERE id = ?", [circle])).length;
        const sql = "SELECT safety_number FROM circlestore_users WHERE id = ?";
        const [[{ safety_number }], before] = [await phone.query(sql, [bo.user]), await count()];
        await ada.sync();
        const refusal = await nameOf(ada.confirmUser(bo.user, { safetyNumber: "1" }));
        await ada.verdict(await ada.confirmUser(bo.user, { safetyNumber: safety_number }));
        await phone.sync();
        return [refusal, phone.user === bo.user, before, await count()];
      }));

    test("admins administer the store, and one consents to what another has proposed", () =>
      returns(["NeedsConsent", "applied", [{ name: "Night", closed: 1 }]], async ({ ada, bo }) => {
        const circle = await ada.createCircle("Day");
        await ada.renameCircle(circle, "Night");
        await ada.closeCircle(circle);
        await ada.setAdmin(bo.user);
        await ada.requireConsent(5);
        const { error } = await ada.verdict(await ada.requireConsent(null));
        await bo.sync();
        const [{ id }] = await bo.query("SELECT id FROM circlestore_proposals");
        const { state } = await bo.verdict(await bo.consentTo(id));
        const sql = "SELECT name, closed FROM circlestore_circles WHERE id = ?";
        return [error, state, await ada.query(sql, [circle])];
      }));

    test("a linked device is the same user, until it is revoked", () =>
      returns([true, true], async ({ sdk, at, bo, devices, next }) => {
        const link = await bo.link();
        await bo.saved(link.id);
        const tablet = await sdk.join(at("tablet"), link.code, { expect: "link" });
        devices.push(tablet);
        await bo.sync();
        const stopped = next(tablet, (event) => event.type === "connection" && event.state === "offline");
        await bo.revoke({ devices: [tablet.id] });
        await stopped;
        return [tablet.user === bo.user, (await tablet.status()).revoked];
      }));

    test("a strict write loses to a change that it had not seen, and every device is told", () =>
      returns(["ChangedSinceRead", true, [{ qty: 50 }]], async ({ ada, bo, next }) => {
        await bo.setOnline(false);
        const take = (transaction) => transaction.execute("UPDATE supply SET qty = qty - 1");
        const { write } = await bo.transaction(take, { strict: true });
        await ada.verdict((await ada.execute("UPDATE supply SET qty = 50")).write);
        const conflict = next(ada, (event) => event.type === "conflicts");
        await bo.setOnline(true);
        const { error } = await bo.verdict(write);
        return [error, (await conflict).id === write, await bo.query("SELECT qty FROM supply")];
      }));

    test("a device made with the app's key opens with that key and no other", () =>
      returns(
        ["WrongKey", "WrongKey", "WrongKey", "BadArgument", [{ qty: 100 }]],
        async ({ sdk, at, devices, nameOf }, store) => {
          const [name, key, other] = [at("keyed"), new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
          const device = await sdk.create(name, store, { key });
          const story = [await nameOf(sdk.open(name, { key: other }))];
          await device.close();
          for (const key of [other, undefined, other.slice(1)])
            story.push(await nameOf(sdk.open(name, { key })));
          devices.push(await sdk.open(name, { key }));
          return [...story, await devices.at(-1).query("SELECT qty FROM supply")];
        },
        newStore(relay),
      ));

    test("an edit that misses a row entered again is restored only onto the present rows", () =>
      returns(["CannotRestore", [{ qty: 7 }]], async ({ ada, bo, nameOf }) => {
        await bo.sync();
        await bo.setOnline(false);
        const { write } = await bo.execute("UPDATE supply SET qty = 7");
        const [row] = await ada.query("SELECT * FROM supply");
        await ada.execute("DELETE FROM supply");
        await ada.execute(`INSERT INTO supply VALUES (${Object.keys(row).fill("?")})`, Object.values(row));
        await ada.sync();
        await bo.setOnline(true);
        await bo.sync();
        const refusal = await nameOf(bo.restoreConflicts(write));
        await bo.verdict(await bo.restoreConflicts(write, { ontoPresentRows: true }));
        return [refusal, await bo.query("SELECT qty FROM supply")];
      }));

    test("one device undoes another's delete, once", () =>
      returns([0, [{ nurse: "Ada" }], "NothingToUndo"], async ({ ada, bo, nameOf }) => {
        await ada.execute("INSERT INTO claim (shift, nurse) VALUES ('Monday', 'Ada')");
        const { write } = await ada.execute("DELETE FROM claim");
        await ada.sync();
        await bo.sync();
        const { writes, left } = await bo.undoDelete(write);
        await bo.verdict(writes[0]);
        await ada.sync();
        return [left, await ada.query("SELECT nurse FROM claim"), await nameOf(ada.undoDelete(write))];
      }));

    test("old rows are retired, another device queries them, and they are restored once", () =>
      returns([2, [2, 2], 1, [{ day: "2020-03-01" }], 3, "UnknownArchive"], async ({ ada, bo, nameOf }) => {
        await ada.verdict(
          await ada.migrate("CREATE TABLE rota (day TEXT PRIMARY KEY) /* keep: 9 days by day */"),
        );
        await ada.execute("INSERT INTO rota VALUES ('2020-03-01'), ('2020-04-01'), (date())");
        let told;
        const { retired } = await ada.retire({ onProgress: (...counts) => (told = counts) });
        await bo.sync();
        const left = await bo.query("SELECT * FROM rota");
        const march = await bo.queryArchives("SELECT * FROM rota", [], { to: "2020-03-31" });
        const [{ id }] = await ada.query("SELECT id FROM circlestore_archives");
        await ada.verdict((await ada.restoreArchive(id)).writes[0]);
        const all = await ada.query("SELECT * FROM rota");
        return [retired, told, left.length, march, all.length, await nameOf(ada.restoreArchive(id))];
      }));

    test("a rejected write is retried once its author is back in the circle, and once only", () =>
      returns(["AccessLost", "applied", "UnknownItem"], async ({ ada, bo, nameOf }) => {
        await ada.sync();
        const team = await ada.createCircle("Team");
        await ada.saved(await ada.addMembers(team, ["Bo"]));
        await bo.sync();
        await bo.setOnline(false);
        const { write } = await bo.execute("INSERT INTO note (circle, author) VALUES (?, 'Bo')", [team]);
        await ada.removeMembers(team, ["Bo"]);
        await ada.saved(await ada.addMembers(team, ["Bo"]));
        await bo.setOnline(true);
        await bo.sync();
        const { error } = await bo.verdict(write);
        const { state } = await bo.verdict(await bo.retry(write));
        return [error, state, await nameOf(bo.retry(write))];
      }));

    test("a removed member's write is handed over, and a manager accepts or dismisses it once", () =>
      returns([2, [{ author: "kept" }], [], "NoSuchHandover"], async ({ ada, bo, nameOf }) => {
        await ada.sync();
        const team = await ada.createCircle("Team");
        await ada.saved(await ada.addMembers(team, ["Bo"]));
        await bo.sync();
        await bo.setOnline(false);
        for (const text of ["kept", "dismissed"])
          await bo.execute("INSERT INTO note (circle, author) VALUES (?, ?)", [team, text]);
        await ada.saved(await ada.removeMembers(team, ["Bo"]));
        await bo.setOnline(true);
        await bo.sync();
        await ada.forbidHandovers({ users: ["Bo"] });
        await ada.sync();
        const list = () => ada.query("SELECT id FROM circlestore_handovers");
        const waiting = await list();
        await ada.acceptHandover(waiting[0].id);
        await ada.verdict(await ada.dismissHandover(waiting[1].id));
        const unknown = await nameOf(ada.acceptHandover("0000000000000000"));
        return [waiting.length, await ada.query("SELECT author FROM note"), await list(), unknown];
      }));

    test("one device's lost write is restored by another, and a dismissed one is gone for both", () =>
      returns(
        [["UniqueTaken", "UniqueTaken"], [], [{ nurse: "Ada" }, { nurse: "Bo" }]],
        async ({ ada, bo }) => {
          const claim = (device, shift, nurse) =>
            device.execute("INSERT INTO claim (shift, nurse) VALUES (?, ?)", [shift, nurse]);
          await bo.setOnline(false);
          for (const shift of ["Monday", "Tuesday"])
            await Promise.all([claim(ada, shift, "Ada"), claim(bo, shift, "Bo")]);
          await ada.sync();
          await bo.setOnline(true);
          await bo.sync();
          await ada.sync();
          const conflicts = await ada.conflicts();
          await ada.execute("DELETE FROM claim WHERE shift = 'Monday'");
          await ada.restoreConflicts(conflicts[0].write);
          await ada.verdict(await ada.dismissConflicts(conflicts[1].write));
          await bo.sync();
          return [
            conflicts.map(({ error }) => error),
            await bo.conflicts(),
            await bo.query("SELECT nurse FROM claim ORDER BY nurse"),
          ];
        },
      ));

    test("a row that is moved into a circle reaches that circle's members", () =>
      returns([[], [{ id: "n" }]], async ({ ada, bo }) => {
        const [from] = await Promise.all([
          ada.createCircle("Private"),
          ada.createCircle("Team"),
          ada.addMembers("Team", ["Bo"]),
        ]);
        await ada.verdict((await ada.execute("INSERT INTO note VALUES (?, 'n', 'Ada', NULL)", [from])).write);
        const notes = () => bo.sync().then(() => bo.query("SELECT id FROM note"));
        const before = await notes();
        await ada.verdict(await ada.moveRow("note", ["n"], { from, to: "Team" }));
        return [before, await notes()];
      }));

    test("a read-only member cannot write to the circle", () =>
      returns("NotPermitted", async ({ ada, bo, nameOf }) => {
        const circle = await ada.createCircle("Team");
        await ada.verdict(await ada.addReadOnly(circle, ["Bo"]));
        await bo.sync();
        return nameOf(bo.execute("INSERT INTO note (circle, author) VALUES (?, 'Bo')", [circle]));
      }));

    test("a search index finds another device's row", () =>
      returns([{ nurse: "Ada Lovelace" }], async ({ ada, bo }) => {
        await bo.declareLocal("CREATE VIRTUAL TABLE search__claim USING fts5(nurse, content = claim)");
        await ada.verdict(
          (await ada.execute("INSERT INTO claim (shift, nurse) VALUES (1, 'Ada Lovelace')")).write,
        );
        await bo.sync();
        return bo.query("SELECT nurse FROM search__claim('love*')");
      }));

    test("a migration reaches every device", () =>
      returns([{ unit: "box" }], async ({ ada, bo }) => {
        await ada.verdict(await ada.migrate("ALTER TABLE supply ADD COLUMN unit TEXT DEFAULT 'box'"));
        await bo.sync();
        return bo.query("SELECT unit FROM supply");
      }));

    test("an erased device is gone", () =>
      returns("NoDevice", async ({ sdk, bo, names, nameOf }) => {
        await bo.close();
        await sdk.erase(names.bo);
        return nameOf(sdk.open(names.bo));
      }));

    test("a relay that goes silent is given up", async () => {
      await place.run(async (context) => {
        await context.bo.sync();
        context.lost = context.next(context.bo, (event) => event.type === "connection" && event.error);
      });
      relay.signal("SIGSTOP");
      const lost = place.run(async ({ lost }) => (await lost).error.message);
      assert.match(await lost.finally(() => relay.signal("SIGCONT")), /is silent/);
    });

    test("while the relay is dead a sync fails by name, and the device reconnects by itself", async () => {
      await relay.kill();
      await returns("RelayUnreachable", async (context) => {
        context.write = (await context.bo.execute("DELETE FROM supply")).write;
        return context.nameOf(context.bo.sync());
      }).finally(() => relay.start());
      await returns("applied", async ({ bo, write }) => (await bo.verdict(write)).state);
    });
  });
}
