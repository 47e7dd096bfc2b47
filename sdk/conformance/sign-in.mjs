/** Staff sign in with a real provider, through each SDK: `node sign-in.mjs AGENT...`. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join, relative } from "node:path";
import { after, before, describe, test } from "node:test";

import { Agent } from "./agent.mjs";
import { Provider } from "./provider.mjs";
import { givenRelays, Relay, scratch } from "./relay.mjs";
import { command, SignInService } from "./sign-in-service.mjs";

const programs = process.argv.slice(2);
assert.notEqual(programs.length, 0, "name at least one agent");
const SCHEMA = `CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL,
                                   PRIMARY KEY (circle, body));`;
const NOTES = "SELECT body FROM note ORDER BY body";

for (const program of programs) {
  describe(`signing in with ${relative(process.cwd(), program)}`, { timeout: 300_000 }, () => {
    const [relay, provider, service] = [givenRelays() || new Relay(), new Provider(), new SignInService()];
    const [office, files] = [scratch(), scratch()];
    let phone, tablet, used;

    const file = (name, text) => (writeFileSync(join(files, name), text), join(files, name));
    const signIn = (agent, token) => agent.call("signIn", { service: service.url, token });
    const refuses = (agent, token, name) => assert.rejects(signIn(agent, token), { name });

    async function apply(rows, ...flags) {
      const staff = file("staff.csv", ["id,name,circle,role", ...rows, ""].join("\n"));
      const printed = await command(office, ["directory", "apply", staff, ...flags]);
      await command(service.folder, ["sign-in", "hold", "-"], JSON.stringify(printed));
    }

    before(async () => {
      [phone, tablet] = [new Agent(program), new Agent(program)];
      await Promise.all([relay.start(), provider.start()]);
      const store = ["--relay", relay.urls.join(), "--schema", file("schema.sql", SCHEMA), "--user", "Ada"];
      await command(office, ["init", ...store]);
      await command(service.folder, ["join", (await command(office, ["invite", "gate"])).code]);
      await apply(["101,Dan,north,", "102,Eve,north,"]);
      await command(office, [
        "sql",
        "--wait=saved",
        "INSERT INTO note SELECT id, 'Ada' FROM circlestore_circles",
      ]);
      await service.start(provider.issuer);
    });

    after(async () => {
      await Promise.all([phone.stop(), tablet.stop(), service.kill()]);
      provider.stop();
      await relay.kill();
    });

    test("a first device is in her circle, after tokens that are not its own are refused", async () => {
      const [[nonce], [other]] = [await phone.call("beginSignIn"), await tablet.call("beginSignIn")];
      used = await provider.logIn("101", nonce);
      await refuses(tablet, used, "WrongNonce");
      await refuses(tablet, await provider.logIn("999", other), "UnknownUser");
      await refuses(phone, await provider.logIn("101", nonce, "payroll"), "ForeignToken");
      await refuses(phone, used.replace(/[^.]*$/, ""), "BadToken");
      await refuses(phone, "x".repeat(100_000), "BadToken");
      await service.kill();
      await refuses(phone, used, "SignInUnavailable");
      await service.start(provider.issuer);
      await signIn(phone, used);
      assert.deepEqual(await phone.query(NOTES), [["Ada"]]);
    });

    test("a further device joins once the first approves, although the service is killed in between", async () => {
      const [nonce, code] = await tablet.call("beginSignIn");
      const approve = (code) => phone.call("approveSignIn", { service: service.url, code });
      await assert.rejects(approve(code), { name: "BadCode" });
      const token = await provider.logIn("101", nonce);
      await refuses(tablet, token, "ApprovalNeeded");
      await assert.rejects(approve(code.slice(1)), { name: "BadCode" });
      const id = await approve(code.toLowerCase());
      assert.equal((await phone.call("verdict", { id })).state, "applied");
      await service.kill();
      await service.start(provider.issuer);
      await refuses(phone, used, "TokenReplayed");
      await signIn(tablet, token);
      await tablet.execute("INSERT INTO note SELECT id, 'Dan' FROM circlestore_circles");
      for (const agent of [tablet, phone]) await agent.call("sync");
      assert.deepEqual(await phone.query(NOTES), [["Ada"], ["Dan"]]);
    });

    test("a leaver's login lets nobody in", async () => {
      await apply(["102,Eve,north,"], "--revoke", "--grace=0");
      const [nonce] = await tablet.call("beginSignIn");
      await refuses(tablet, await provider.logIn("101", nonce), "AccessLost");
    });
  });
}
