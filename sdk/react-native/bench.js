/** A query in Hermes beside the same in Node, on encrypted devices: `./build && node bench.js`. */

import { fileURLToPath } from "node:url";

import { Agent } from "../conformance/agent.mjs";
import { Relay } from "../conformance/relay.mjs";

const [ROWS, ROUNDS, QUERIES] = [20_000, 15, 1_000];
const schema =
  "CREATE TABLE visit (id INTEGER PRIMARY KEY, patient TEXT NOT NULL, minutes INTEGER, note TEXT)";
const FILL = `WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT ${ROWS})
              INSERT INTO visit SELECT i, 'patient ' || i, 30, 'Slept well, and ate all her breakfast.' FROM n`;

/** @param {number[]} values */
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

const relay = await new Relay().start();
const agents = ["../typescript/agent-node", "hermes/agent"].map(
  (it) => new Agent(fileURLToPath(new URL(it, import.meta.url))),
);
for (const agent of agents) {
  await agent.call("create", { relays: relay.urls, schema, user: "Ada", encrypted: true });
  await agent.call("verdict", { id: await agent.execute(FILL) });
  await agent.call("setOnline", { online: false });
}
await relay.kill();

console.log("| rows | Node, µs | Hermes, µs | ratio |\n| ---: | ---: | ---: | ---: |");
for (const rows of [1, 20, 500]) {
  const timing = {
    sql: `SELECT * FROM visit WHERE id >= ? LIMIT ${rows}`,
    rows,
    below: ROWS - rows,
    count: QUERIES,
  };
  const times = [[], []];
  // The two take turns, so that a change in the machine's load meets both.
  for (let round = 0; round < ROUNDS; round++) {
    for (const [at, agent] of agents.entries()) times[at].push(await agent.call("timeQueries", timing));
  }
  const [node, hermes] = times.map((it) => 1000 * median(it));
  console.log(`| ${rows} | ${node.toFixed(1)} | ${hermes.toFixed(1)} | ${(hermes / node).toFixed(2)} |`);
}
await Promise.all(agents.map((agent) => agent.stop()));
