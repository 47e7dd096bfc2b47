/** Builds the app into dist/: static files, which any web server can serve. */

import { createHash } from "node:crypto";
import { cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

import { build } from "esbuild";

process.chdir(import.meta.dirname);
const sdk = "node_modules/circlestore/dist/browser";

rmSync("dist", { recursive: true, force: true });
cpSync("public", "dist", { recursive: true });
cpSync(`${sdk}/core/circlestore_wasm_bg.wasm`, "dist/circlestore_wasm_bg.wasm");
await build({
  entryPoints: { app: "src/main.tsx", style: "src/style.css", worker: `${sdk}/worker.js` },
  // The SDK is linked, and would otherwise bring its own copy.
  alias: { react: "./node_modules/react" },
  loader: { ".woff2": "file" },
  outdir: "dist",
  format: "esm",
  bundle: true,
  minify: true,
});

// The service worker names every file and their hash, so that a new build replaces the old one whole.
const files = readdirSync("dist");
const hash = files.reduce((hash, file) => hash.update(readFileSync(`dist/${file}`)), createHash("sha256"));
const header = `const VERSION = "${hash.digest("hex")}";\nconst FILES = ${JSON.stringify(files)};\n`;
writeFileSync("dist/offline.js", header + readFileSync("src/offline.js"));
