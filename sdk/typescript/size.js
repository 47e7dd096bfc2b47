/** What a browser downloads: the page's part and the worker, each bundled and minified, and the WebAssembly. */

import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";

import { buildSync } from "esbuild";

const at = (name) => fileURLToPath(new URL(`dist/browser/${name}`, import.meta.url));
const bundled = (name) =>
  buildSync({ entryPoints: [at(name)], bundle: true, minify: true, format: "esm", write: false })
    .outputFiles[0].contents;

const files = [bundled("index.js"), bundled("worker.js"), readFileSync(at("core/circlestore_wasm_bg.wasm"))];
const total = (pack) => files.reduce((bytes, file) => bytes + pack(file).length, 0);
console.log(`browser_bytes ${total((file) => file)}`);
console.log(`browser_gzip_bytes ${total((file) => gzipSync(file, { level: 9 }))}`);
console.log(`browser_brotli_bytes ${total(brotliCompressSync)}`);
