/** The sign-in service as a process of its own, and the command line around it. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";

import { BINARY, ownAddress, scratch } from "./relay.mjs";

/** Runs a command in a folder, and returns its JSON, or throws its error by name. */
export function command(folder, words, input = "") {
  return new Promise((resolve, reject) => {
    const done = (failed, stdout) => {
      const { error, message } = failed && stdout ? JSON.parse(stdout) : {};
      if (failed) reject(error ? Object.assign(new Error(message), { name: error }) : failed);
      else resolve(JSON.parse(stdout));
    };
    const { stdin } = execFile(BINARY, ["-C", folder, "--json", ...words], { maxBuffer: 2 ** 28 }, done);
    // Most commands read nothing, and may have ended already.
    stdin.on("error", () => {}).end(input);
  });
}

export class SignInService {
  folder = scratch();
  url = `http://${ownAddress()}`;
  #process;

  /** After `kill`, it comes back at the same address. */
  async start(issuer) {
    const flags = ["--issuer", issuer, "--client-id", "larkspur", "--listen", new URL(this.url).host];
    this.#process = spawn(BINARY, ["-C", this.folder, "--json", "sign-in", ...flags], {
      stdio: ["ignore", "pipe", "ignore"],
    });
    for await (const line of createInterface(this.#process.stdout)) {
      const { url, message } = JSON.parse(line);
      if (!url) throw new Error(message);
      this.url = url;
      return this;
    }
    throw new Error(`${BINARY} did not start the sign-in service`);
  }

  async kill() {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }
}
