/** The change feed's plain data. The Rust side is `circlestore-bindings/src/feed.rs`. */

import type { Row, Value } from "./types.js";
import { decodeValue, type JsonValue } from "./values.js";

/** Some batches, in order. */
export interface FeedPage {
  batches: FeedBatch[];
  /** Whether another page may follow at once. */
  more: boolean;
}

/** One step of a consumer's copy. */
export interface FeedBatch {
  /** Acknowledges it, and all before it. */
  cursor: string;
  kind: "write" | "schema" | "replace" | "continued" | "hidden";
  position: number;
  /** A write's id, and its user's. */
  write: string | null;
  author: string | null;
  /** The one that is replaced or hidden. */
  audience: string | null;
  /** Whether the next batch has more rows of this replacement. */
  partial: boolean;
  /** Every table of a new schema. */
  tables: FeedTable[];
  changes: FeedChange[];
  /** Whether a later migration's drop has erased some of its changes, or all. */
  erased: boolean;
}

/** One row before and after. */
export interface FeedChange {
  audience: string;
  table: string;
  change: "insert" | "update" | "delete" | "retired";
  before: Row | null;
  after: Row | null;
}

/** A table of a `schema` batch. Its id lasts through renames, and so do its columns'. */
export interface FeedTable {
  id: string;
  name: string;
  columns: FeedColumn[];
}

export interface FeedColumn {
  id: string;
  name: string;
  declaredType: string;
  key: boolean;
  /** What it holds in the rows from before it was added. */
  earlier: Value;
}

type JsonChange = Omit<FeedChange, "before" | "after"> & {
  columns: string[];
  beforeValues: JsonValue[] | null;
  afterValues: JsonValue[] | null;
};
type JsonColumn = Omit<FeedColumn, "earlier"> & { earlierValue: JsonValue };
type JsonTable = Omit<FeedTable, "columns"> & { columns: JsonColumn[] };
type JsonBatch = Omit<FeedBatch, "tables" | "changes"> & { tables: JsonTable[]; changes: JsonChange[] };

export function decodeFeedPage({ batches, more }: { batches: JsonBatch[]; more: boolean }): FeedPage {
  return { batches: batches.map(decodeBatch), more };
}

function decodeBatch(batch: JsonBatch): FeedBatch {
  const tables = batch.tables.map((table) => ({ ...table, columns: table.columns.map(decodeColumn) }));
  return { ...batch, tables, changes: batch.changes.map(decodeChange) };
}

function decodeColumn({ earlierValue, ...column }: JsonColumn): FeedColumn {
  return { ...column, earlier: decodeValue(earlierValue) };
}

function decodeChange({
  audience,
  table,
  change,
  columns,
  beforeValues,
  afterValues,
}: JsonChange): FeedChange {
  const named = (values: JsonValue[] | null): Row | null =>
    values && Object.fromEntries(values.map((value, at) => [columns[at], decodeValue(value)]));
  return { audience, table, change, before: named(beforeValues), after: named(afterValues) };
}
