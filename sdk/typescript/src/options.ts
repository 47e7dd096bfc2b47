/** Plain JavaScript lets an app pass anything, and an option that is ignored can skip a check or lose a key. */

import { CirclestoreError } from "./error.js";
import type { Command } from "./host.js";

/** Refuses what is no object of options, and any option but the `known` ones if they are given. */
export function checkOptions(call: string, options: object, known?: readonly string[]): void {
  const refuse = (problem: string) => {
    throw new CirclestoreError("BadArgument", problem);
  };
  if (typeof options !== "object" || Array.isArray(options) || options instanceof Promise) {
    refuse(`the options of ${call} must be an object`);
  }
  for (const [name, value] of Object.entries(options ?? {})) {
    if (known && !known.includes(name)) refuse(`${call} has no option called ${name}`);
    if (Number.isNaN(value)) refuse(`the option ${name} of ${call} is not a number`);
  }
}

/** The core refuses any option that it does not know. */
export function commandOf(command: string, fields: object, options: object): Command {
  checkOptions(command, options);
  const whole = { ...options, ...fields, command };
  // JSON would make it null, which stands for a default, or ends a requirement.
  if (Object.values<unknown>(whole).some((value) => typeof value === "number" && !Number.isFinite(value))) {
    throw new CirclestoreError("BadArgument", `${command} takes only finite numbers`);
  }
  return whole;
}
