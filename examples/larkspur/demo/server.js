/** Serves the app, and a page with two nurses' phones beside the relay's log. It listens on this machine only. */

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename, extname } from "node:path";

import { NURSES } from "./agency.js";

const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
  ".webmanifest": "application/manifest+json",
};

/** Each run has a port, and so a browser origin, of its own, and meets no device of an earlier one. */
export async function serve(agency) {
  async function answer(method, path) {
    const [, first, rest] = path.split("/");
    if (first === "stored") return [".json", JSON.stringify(await agency.stored())];
    if (first === "code" && method === "POST" && [...Object.keys(NURSES), "office"].includes(rest)) {
      return [".json", JSON.stringify(await agency.code(rest))];
    }
    const file =
      first === "app"
        ? `../dist/${basename(rest || "index.html")}`
        : `page/${basename(first || "index.html")}`;
    return [extname(file), await readFile(`${import.meta.dirname}/${file}`)];
  }
  const server = createServer((request, response) =>
    answer(request.method, new URL(request.url, "http://localhost").pathname).then(
      ([type, body]) =>
        response.setHeader("content-type", TYPES[type] ?? "application/octet-stream").end(body),
      (error) => response.writeHead(error.code === "ENOENT" ? 404 : 500).end(),
    ),
  );
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  return { server, url: `http://127.0.0.1:${server.address().port}/` };
}
