/** `node bench.mjs AGENT...`: each agent's first load of one store, and its one-row commits. Agents take turns. */

import { relative } from "node:path";

import { Agent } from "./agent.mjs";
import { Relay } from "./relay.mjs";
import { stockedStore } from "./stocked.mjs";

const [ROWS, COMMITS, ROUNDS] = [100_000, 500, 5];
const COMMIT = "INSERT INTO claim (shift, nurse) VALUES (?, 'Bo')";

const quantile = (values, share) => values.toSorted((a, b) => a - b)[Math.floor(values.length * share)];

async function measure(figures, code) {
  const agent = new Agent(figures.program);
  await agent.call("ready");
  const began = performance.now();
  await agent.call("join", { code });
  figures.loads.push(performance.now() - began);
  figures.commits.push(...(await agent.call("timeCommits", { sql: COMMIT, count: COMMITS })));
  await agent.stop();
}

const relay = await new Relay().start();
const all = process.argv.slice(2).map((program) => ({ program, loads: [], commits: [] }));
try {
  const founder = await stockedStore(relay, ROWS);
  for (let round = 0; round < ROUNDS; round++) {
    for (const figures of all) await measure(figures, (await founder("invite", "Bo")).code);
  }
} finally {
  await relay.kill();
}

console.log(`| agent | commit p50, ms | commit p99, ms | first load of ${ROWS} rows, ms (least to most) |`);
console.log("| --- | ---: | ---: | ---: |");
for (const { program, loads, commits } of all) {
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(commits, share).toFixed(2));
  const [median, least, most] = [quantile(loads, 0.5), Math.min(...loads), Math.max(...loads)].map(
    Math.round,
  );
  console.log(`| ${relative(".", program)} | ${p50} | ${p99} | ${median} (${least} to ${most}) |`);
}
