/** What tabs and the owner's worker say to each other. Answers and notices stay as the core's JSON on the way. */

import type { Opening } from "../host.js";

export type Call =
  | { call: "attach"; enrols: boolean; onScreen: boolean }
  /** The secret encrypts what the receipt keeps of the answer. */
  | { call: "run"; command: string; secret?: string; counters?: string }
  | { call: "sync"; timeoutMs: number | undefined }
  | { call: "log"; query: string }
  | { call: "setOnline"; online: boolean | undefined }
  | { call: "setOnScreen"; onScreen: boolean }
  | { call: "close" };

export type Request = Call & {
  caller: string;
  /** Counts up. A tab repeats its unanswered requests whenever a new owner announces itself. */
  request: number;
  /** The tab will never repeat a request before this one. */
  oldest: number;
  /** The owner's latest, if the device has a key. */
  challenge?: string;
  /** The device that has answered this tab before. No other may serve it. */
  device?: string;
};

/** The first message from a tab to its own worker: the core, or its URL. */
export type ToCompile = WebAssembly.Module | string;

export type Compiled = { core: WebAssembly.Module } | { error: string };

/** The second, once the tab has the owner's lock. */
export interface Start {
  name: string;
  caller: string;
  opening: Opening;
  /** What the last owner was told, if there was one. */
  online: boolean | undefined;
  /** The browser's key as it was when the tab opened the device, in case it has been cleared since. */
  knownKey: Uint8Array | undefined;
}

/** Or else a step of a sign-in, in JSON. The worker sends the answer's JSON, and nothing more. */
export type Step = string;

export type ToTab =
  /** `counters` has the tab's `last_insert_rowid()` and the like. It sends them with its next command. */
  | { request: number; answer: string; counters?: string; device?: string }
  /** The name has come to mean another device than the one that the tab opened. */
  | { isReplaced: true }
  | { notice: string }
  /** The owner has ignored a request, and wants it again with this. So a recorded request cannot be played again. */
  | { challenge: string }
  /** The app's latest choice, for whichever tab is the next owner. */
  | { online: boolean }
  /** Only to a worker's own tab: whether the device has opened, and later whether the core has crashed. */
  | { opened: string }
  | { crashed: string }
  | typeof WRONG_KEY;

export const NOTHING = '{"value":null}';

/** The one message that is never encrypted. The owner sends it to a tab whose request it could not read. */
export const WRONG_KEY = { isWrongKey: true };
