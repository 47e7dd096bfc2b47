/** A conformance agent. It also has the call `story`, which runs one of stories.js. */

import "react-native";

import * as sdk from "circlestore/react-native";

import { answer } from "./conformance.js";
import * as stories from "./stories.js";

/** As much of it as conformance.js uses. */
globalThis.ReadableStream = class {
  #values = [];
  #wake = () => {};

  constructor({ start }) {
    start({ enqueue: (value) => (this.#values.push(value), this.#wake()) });
  }

  getReader() {
    return this;
  }

  async read() {
    if (this.#values.length === 0) await new Promise((wake) => (this.#wake = wake));
    return { value: this.#values.shift() };
  }
};

const context = { sdk, at: (name) => name, devices: [] };

/** @param {string | null} line */
host.onLine = async (line) => {
  if (line === null) return Promise.all(context.devices.map((device) => device.close())).finally(host.exit);
  const { call, name, argument } = JSON.parse(line);
  if (call !== "story") return host.say(await answer(context, line));
  const outcome = await stories[name](context.devices[0], argument).then(
    (value) => ({ value }),
    ({ name, stack }) => ({ error: name, message: stack }),
  );
  host.say(JSON.stringify(outcome));
};
