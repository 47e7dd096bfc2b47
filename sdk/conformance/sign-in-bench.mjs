/**
 * Times signing in, beside joining with a code that was handed over: `node sign-in-bench.mjs STAFF AGENT...`.
 * The staff are in teams of 20. The login at the provider is not timed.
 */

import { writeFileSync } from "node:fs";
import { join, relative } from "node:path";

import { Agent } from "./agent.mjs";
import { Provider } from "./provider.mjs";
import { Relay, scratch } from "./relay.mjs";
import { command, SignInService } from "./sign-in-service.mjs";

const [staff, ...programs] = process.argv.slice(2);
const [ROUNDS, BURST] = [3, 64];
const [relay, provider, service] = [new Relay(), new Provider(), new SignInService()];
const [office, files] = [scratch(), scratch()];
const file = (name, text) => (writeFileSync(join(files, name), text), join(files, name));

async function timed(work) {
  const began = performance.now();
  await work();
  return Math.round(performance.now() - began);
}

/** The command line, with the calls of an agent. */
function commandLine(folder = scratch()) {
  const calls = {
    ready() {},
    beginSignIn: async () => [(await command(folder, ["sign-in", "nonce"])).nonce],
    signIn: ({ service, token }) => command(folder, ["sign-in", "join", service], token),
    join: ({ code }) => command(folder, ["join", code]),
  };
  return { call: (name, fields) => calls[name](fields), stop() {} };
}

try {
  await Promise.all([relay.start(), provider.start()]);
  const schema = file("schema.sql", "CREATE TABLE note (id TEXT PRIMARY KEY)");
  await command(office, ["init", "--relay", relay.url, "--schema", schema, "--user", "Ada"]);
  await command(service.folder, ["join", (await command(office, ["invite", "gate"])).code]);
  const rows = Array.from({ length: staff }, (_, id) => `${id},Nurse ${id},team ${Math.floor(id / 20)},\n`);
  const directory = file("staff.csv", `id,name,circle,role\n${rows.join("")}`);
  const { invited } = await command(office, ["directory", "apply", directory]);
  await command(service.folder, ["sync"]);
  const hold = () => command(service.folder, ["sign-in", "hold", "-"], JSON.stringify({ invited }));
  console.log(`${staff} staff: hold ${await timed(hold)} ms`);
  console.log(`start of the service ${await timed(() => service.start(provider.issuer))} ms`);

  const request = async () => {
    const [nonce] = await commandLine().call("beginSignIn");
    const token = await provider.logIn(invited.pop().id, nonce);
    const body = JSON.stringify({ join: { token, nonce, lost: false } });
    return async () => {
      const answer = await (await fetch(service.url, { method: "POST", body })).json();
      if (!answer.invite) throw new Error(JSON.stringify(answer));
    };
  };
  const [requests, alone] = [[], []];
  while (requests.length < BURST) requests.push(await request());
  for (const each of requests) alone.push(await timed(each));
  alone.sort((a, b) => a - b);
  console.log(`the service's answer: median ${alone[BURST / 2]} ms, slowest ${alone.at(-1)} ms`);
  console.log(`${BURST} at once: ${await timed(() => Promise.all(requests.map((it) => it())))} ms`);

  for (const program of [undefined, ...programs]) {
    const times = { signIn: [], join: [] };
    for (let round = 0; round < ROUNDS; round++) {
      for (const way of Object.keys(times)) {
        const [agent, { id, code }] = [program ? new Agent(program) : commandLine(), invited.pop()];
        await agent.call("ready");
        const token = way === "signIn" && (await provider.logIn(id, (await agent.call("beginSignIn"))[0]));
        times[way].push(
          await timed(() => agent.call(way, token ? { service: service.url, token } : { code })),
        );
        await agent.stop();
      }
    }
    const name = program ? relative(process.cwd(), program) : "command line";
    console.log(`${name}: signing in ${times.signIn.join(", ")} ms; with a code ${times.join.join(", ")} ms`);
  }
} finally {
  provider.stop();
  await Promise.all([service.kill(), relay.kill()]);
}
