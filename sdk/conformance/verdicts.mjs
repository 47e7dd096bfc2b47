/**
 * `node verdicts.mjs AGENT...`: devices of every agent make the same generated writes, which lean on whatever builds of
 * SQLite and processors are known to differ in. All must reach the same verdicts, rows and digest.
 */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Generator } from "../typescript/tests/rig/generated.js";
import { Agent } from "./agent.mjs";
import { Relay } from "./relay.mjs";

const SCHEMAS = 4;
const programs = process.argv.slice(2);
assert.ok(programs.length > 1, "name at least two agents");

/** Makes the writes offline, under keys of the agent's own, so that they then compete for unique values. */
async function attempt(agent, name, writes) {
  await agent.call("setOnline", { online: false });
  const outcomes = [];
  for (const sql of writes) {
    const outcome = await agent.execute(sql, name).then(
      (write) => (write ? "written" : "no change"),
      (error) => error.name,
    );
    outcomes.push(`${sql}: ${outcome}`);
  }
  return outcomes;
}

async function report(agent, tables) {
  const rows = [];
  for (const { name } of tables) rows.push(await agent.query(`SELECT id, result FROM ${name} ORDER BY id`));
  const conflicts = await agent.query("SELECT * FROM circlestore_conflicts ORDER BY 1, 2, 3");
  return { rows, conflicts, digests: await agent.call("digests") };
}

for (let part = 0; part < SCHEMAS; part++) {
  test(`all have the same outcomes, rows, conflicts and digest in schema ${part}`, async (context) => {
    const generator = new Generator(100 + part);
    const tables = generator.tables(part, SCHEMAS);
    const writes = tables.flatMap(({ name }) => generator.writes(name));
    const relay = await new Relay().start();
    const agents = programs.map((program) => new Agent(program));
    const onAll = (work) => Promise.all(agents.map(work));
    context.after(() => onAll((agent) => agent.stop()).finally(() => relay.kill()));

    const founder = agents[part % agents.length];
    const schema = tables.map(({ sql }) => sql).join("\n");
    await founder.call("create", { relays: relay.urls, schema, user: "Founder" });
    for (const [at, agent] of agents.entries()) {
      if (agent === founder) continue;
      await agent.call("join", { code: await founder.call("invite", { name: `User ${at}` }) });
    }

    const outcomes = await onAll((agent, at) => attempt(agent, `${at}/`, writes));
    await onAll((agent) => agent.call("setOnline", { online: true }));
    for (const _ of ["send", "receive"]) await onAll((agent) => agent.call("sync"));
    const reports = await onAll((agent) => report(agent, tables));
    for (const [at, { program }] of agents.entries()) {
      assert.deepEqual(outcomes[at], outcomes[0], program);
      assert.deepEqual(reports[at], reports[0], program);
    }

    const count = (outcome) => outcomes[0].filter((line) => line.endsWith(outcome)).length;
    assert.ok(count("written") > writes.length / 4 && count("CheckFailed") > 0);
    assert.ok(reports[0].conflicts.length > 0);
  });
}
