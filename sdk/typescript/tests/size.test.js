/** A browser must download the whole core before its first query, so growth should be a decision. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

/** @param {string} path */
const at = (path) => fileURLToPath(new URL(path, import.meta.url));

test("a browser downloads what the guide says, to within a tenth", () => {
  const guide = readFileSync(at("../../../docs/guide/sdk-typescript.md"), "utf8");
  const stated = Number(/([\d.]+) MB with Brotli/.exec(guide)[1]);
  const sizes = execFileSync(process.execPath, [at("../size.js")], { encoding: "utf8" });
  const built = Number(/brotli_bytes (\d+)/.exec(sizes)[1]) / 1e6;
  assert.ok(Math.abs(built - stated) <= stated / 10, `it is ${built} MB, and the guide says ${stated}`);
});
