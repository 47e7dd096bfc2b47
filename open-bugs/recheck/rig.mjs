// What these scripts share. Run them from the project's root, after building the TypeScript SDK.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

export { sleep };
const unstaged = (error) => (console.log(`could not be staged: ${error?.stack ?? error}`), process.exit(2));
process.on("uncaughtException", unstaged);
process.on("unhandledRejection", unstaged);
process.on("SIGTERM", () => process.exit(2));

export const isControl = process.argv.includes("--control");
export const program = resolve(process.env.CIRCLESTORE ?? "target/release/circlestore");
export const sdkUrl = pathToFileURL(resolve("sdk/typescript/dist/node/index.js")).href;
export const sdk = await import(sdkUrl);
export const folder = mkdtempSync(join(tmpdir(), "sdks-"));
export const at = (name) => join(folder, name);
export const children = new Set();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  for (let tries = 0; tries < 20; tries++) {
    try {
      return rmSync(folder, { recursive: true, force: true });
    } catch {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
    }
  }
});

export const cli = (...words) =>
  new Promise((done) => execFile(program, words, (error, out, err) => done({ code: error?.code ?? 0, out, err })));

/** A relay that comes back at the same address. */
export class Relay {
  url = "ws://127.0.0.1:0";
  data = mkdtempSync(at("relay-"));
  async start(...flags) {
    this.flags = flags.length ? flags : (this.flags ?? []);
    const words = ["relay", "--json", "--data", this.data, "--listen", new URL(this.url).host, ...this.flags];
    children.add((this.process = spawn(program, words, { stdio: ["ignore", "pipe", "ignore"] })));
    for await (const line of createInterface(this.process.stdout)) return ((this.url = JSON.parse(line).url), this);
    throw new Error("the relay did not start");
  }
  async kill() {
    if (this.process.kill("SIGKILL")) await once(this.process, "exit");
  }
}

export function finish(isFaulty, line) {
  console.log(`${isFaulty ? "FAULT" : "ok"}: ${line}`);
  process.exit(Number(isFaulty));
}
