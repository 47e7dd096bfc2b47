/** The hooks, rendered by React in Chromium under strict mode, which mounts every effect twice. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { build } from "esbuild";

import { Relay } from "../../conformance/relay.mjs";
import { Browser, PACKAGE } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

const APP = `
  import { StrictMode } from "react";
  import { createRoot } from "react-dom/client";
  import { useConnection, useFailedWork, useQuery, useQueryArrays, useSyncStatus } from "circlestore/react";

  function Supply({ device, name }) {
    const { rows, loading } = useQuery(device, "SELECT qty FROM supply WHERE name = ?", [name]);
    const text = \`\${name}: \${loading ? "loading" : rows[0].qty}\`;
    rendered.add(text);
    const both = useQueryArrays(device, "SELECT qty, -qty AS qty FROM supply WHERE name = ?", [name]);
    return <p>{text} ({useConnection(device)}) {both.columns.join()} = {both.rows.join()}</p>;
  }
  function Overview({ device }) {
    const { unsaved, isCurrent } = useSyncStatus(device);
    return <p>{unsaved} unsaved, {isCurrent ? "current" : "behind"}, failed: {useFailedWork(device).rows[0]?.error}</p>;
  }
  function Shelves({ device }) {
    const { rows, error } = useQuery(device, "SELECT count(shelf) AS shelves FROM supply");
    return <p>shelves: {error?.name ?? rows[0]?.shelves}</p>;
  }
  const root = createRoot(document.body.appendChild(document.createElement("main")));
  globalThis.rendered = new Set();
  globalThis.show = (device, name) => root.render(<StrictMode><Supply device={device} name={name} /><Overview device={device} /><Shelves device={device} /></StrictMode>);
`;

test("a component follows another device's writes, and never shows one query's rows for another", async (t) => {
  const [relay, browser] = await Promise.all([new Relay().start(), Browser.start()]);
  t.after(() => Promise.all([browser.close(), relay.kill()]));
  const stdin = { contents: APP, loader: "jsx", resolveDir: PACKAGE };
  const { outputFiles } = await build({ stdin, bundle: true, jsx: "automatic", write: false });
  const { page, run } = await browser.openTab();
  await page.addScriptTag({ content: outputFiles[0].text });
  await run(adaAndBo, newStore(relay));

  await run(({ bo }) => show(bo, "gloves"));
  await page.getByText("gloves: 100 (connected)").waitFor();
  await run(({ ada }) => ada.execute("UPDATE supply SET qty = 99; INSERT INTO supply VALUES ('masks', 7)"));
  await page.getByText("gloves: 99 (connected) qty,qty = 99,-99").waitFor();
  await run(({ bo }) => (show(bo, "masks"), bo.setOnline(false)));
  await page.getByText("masks: 7 (offline)").waitFor();

  const expected = ["gloves: loading", "gloves: 100", "gloves: 99", "masks: loading", "masks: 7"];
  assert.deepEqual(await run(() => [...rendered]), expected);

  await run(async ({ ada, bo }) => {
    for (const device of [ada, bo])
      await device.execute("INSERT INTO claim (shift, nurse) VALUES ('night', '')");
    await ada.sync();
  });
  await page.getByText("1 unsaved, behind").waitFor();
  await run(({ bo }) => bo.setOnline(true));
  await page.getByText("0 unsaved, current, failed: UniqueTaken").waitFor();

  await page.getByText("shelves: InvalidSql").waitFor();
  await run(({ ada }) => ada.migrate("ALTER TABLE supply ADD COLUMN shelf TEXT"));
  await page.getByText("shelves: 0").waitFor();
});
