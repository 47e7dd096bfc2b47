/** The scenario's side of an agent: a process that holds one device, and answers one JSON line with another. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";

import { scratch } from "./relay.mjs";

export class Agent {
  #folder = scratch();
  #process;
  #lines;

  constructor(program) {
    this.program = program;
    this.start();
  }

  start() {
    this.#process = spawn(this.program, [this.#folder], { stdio: ["pipe", "pipe", "inherit"] });
    this.#lines = createInterface(this.#process.stdout)[Symbol.asyncIterator]();
  }

  /** Returns the call's value, or throws an error with the name that the SDK gave it. */
  async call(call, fields = {}) {
    this.#process.stdin.write(`${JSON.stringify({ call, ...fields })}\n`);
    const { value: line, done } = await this.#lines.next();
    if (done) throw new Error(`${this.program} ended during ${call}`);
    const answer = JSON.parse(line);
    if (!("error" in answer)) return answer.value;
    throw Object.assign(new Error(`${this.program}, in ${call}: ${answer.message}`), { name: answer.error });
  }

  query(sql, ...parameters) {
    return this.call("query", { sql, parameters });
  }

  execute(sql, ...parameters) {
    return this.call("execute", { sql, parameters });
  }

  async stop() {
    if (this.#process.exitCode !== null || this.#process.signalCode !== null) return;
    this.#process.stdin.end();
    await once(this.#process, "exit");
  }
}
