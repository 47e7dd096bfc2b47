/** SQL values as JSON, without loss. The Rust side is `circlestore-bindings/src/value.rs`. */

import { CirclestoreError } from "./error.js";
import type { Arrays, Parameter, Result, Value } from "./types.js";

export type JsonValue = null | number | string | { integer: string } | { real: string } | { blob: string };

export interface JsonRows {
  columns: string[];
  /** The same names, made distinct. */
  keys: string[];
  rows: JsonValue[][];
  changes: number;
  lastInsertRowid: JsonValue;
}

/** `String.fromCharCode` takes its bytes on the stack. */
const BYTES_AT_ONCE = 8192;

export function encodeValue(value: Parameter): JsonValue {
  if (value === null || typeof value === "string") return value;
  if (typeof value === "boolean") return Number(value);
  if (typeof value === "bigint") return { integer: value.toString() };
  if (typeof value === "number") return Number.isSafeInteger(value) ? value : { real: value.toString() };
  if (value instanceof Uint8Array) return { blob: toBase64(value) };
  const advice = "use null, a number, a bigint, a string, a boolean or a Uint8Array";
  throw new CirclestoreError("BadArgument", `${String(value)} is not a SQL value; ${advice}`);
}

export function decodeValue(value: JsonValue): Value {
  if (value === null || typeof value !== "object") return value;
  if ("integer" in value) return BigInt(value.integer);
  if ("real" in value) return Number(value.real);
  return fromBase64(value.blob);
}

export function decodeArrays({ columns, rows }: JsonRows): Arrays {
  return { columns: [...columns], rows: rows.map((row) => row.map(decodeValue)) };
}

export function decodeRows<R>(found: JsonRows): R[] {
  return toObjects(found.keys, found.rows, decodeValue);
}

export function decodeResult<R>(done: JsonRows): Result<R> {
  const { columns, rows: arrays } = decodeArrays(done);
  const lastInsertRowid = decodeValue(done.lastInsertRowid) as Result["lastInsertRowid"];
  return {
    rows: toObjects(done.keys, arrays, (value) => value),
    columns,
    arrays,
    changes: done.changes,
    lastInsertRowid,
  };
}

function toObjects<R, V>(keys: string[], arrays: V[][], decode: (value: V) => Value): R[] {
  // Unlike an assignment, `fromEntries` makes `__proto__` a property like any other. It is much slower.
  if (keys.includes("__proto__")) {
    return arrays.map((row) => Object.fromEntries(row.map((value, at) => [keys[at], decode(value)])) as R);
  }
  return arrays.map((row) => {
    const object: Record<string, unknown> = {};
    for (let at = 0; at < keys.length; at++) object[keys[at]!] = decode(row[at]!);
    return object as R;
  });
}

export function toBase64(bytes: Uint8Array): string {
  let text = "";
  for (let at = 0; at < bytes.length; at += BYTES_AT_ONCE) {
    text += String.fromCharCode.apply(null, bytes.subarray(at, at + BYTES_AT_ONCE) as unknown as number[]);
  }
  return btoa(text);
}

export function fromBase64(base64: string): Uint8Array {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return bytes;
}
