/** Chromium and Node have different builds of SQLite. They must accept the same migrations. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BASE, migrations } from "./rig/generated.js";
import { migrate, node, onBoth, shareStore, tab } from "./rig/two-builds.js";

test("a migration that one build accepts applies in the other, and one that it refuses is refused", async () => {
  const definitions = async ({ device }) => {
    await device.sync();
    const names = await device.query("SELECT name FROM sqlite_schema WHERE name NOT LIKE 'circlestore%'");
    return names.map(({ name }) => name).sort();
  };
  const [differences, outcomes] = [[], []];
  await shareStore(BASE, [node, tab]);
  for (const ddl of migrations()) {
    const [author, other] = outcomes.length % 2 ? [node, tab] : [tab, node];
    const outcome = await author.run(migrate, ddl);
    outcomes.push(outcome);
    const [here, there] =
      outcome === "applied" ? await onBoth(definitions) : [outcome, await other.run(migrate, ddl)];
    const differs = String(here) !== String(there);
    if (differs) differences.push(ddl.slice(0, 120));
    // Every later migration would compile a large definition again.
    if (differs || (outcome === "applied" && ddl.length > 500)) await shareStore(BASE, [node, tab]);
  }
  assert.deepEqual(differences, []);
  const applied = outcomes.filter((outcome) => outcome === "applied").length;
  assert.ok(applied > 30 && outcomes.length - applied > 30, `${applied} of ${outcomes.length} applied`);
});
