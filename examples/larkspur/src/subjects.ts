/**
 * Whom each unsent record is about. A phone that is signed out loses the store's rows, and with them every patient's
 * name. So those that its unsent work needs are copied to a local table, and no others.
 */

import type { Device } from "circlestore";
import { useQuery } from "circlestore/react";
import { useEffect } from "react";

import { ALL_DRAFTS } from "./draft";
import { useRows, visitName } from "./session";

export const SUBJECTS = "CREATE TABLE IF NOT EXISTS local__subject (work TEXT PRIMARY KEY, subject TEXT)";

const valueOf = (column: string) => `(SELECT atom FROM json_tree(item.content) WHERE key = '${column}')`;
const keyOf = (table: string) =>
  `(SELECT value ->> '$.content.id' FROM json_each(item.content) WHERE value ->> 'table' = '${table}')`;
const TEAM = "item.content ->> '$[0].audience'";
const VISIT = `coalesce(${valueOf("visit")}, ${keyOf("visit")},
  (SELECT visit FROM note WHERE circle = ${TEAM} AND id = ${keyOf("note")}))`;

/** The work is an outbox item's id, or a draft's visit. */
const UNSENT = `
  SELECT id AS work, coalesce('Visit to ' || ${visitName(VISIT)},
                              (SELECT 'For ' || name FROM care_team WHERE circle = ${TEAM}),
                              (SELECT name FROM supply WHERE id = ${keyOf("supply")})) AS subject
  FROM circlestore_outbox AS item WHERE kind = 'write' AND state IN ('pending', 'saved', 'rejected', 'unknown')
  UNION SELECT visit, 'Visit to ' || ${visitName("draft.visit")} FROM (${ALL_DRAFTS}) AS draft`;

interface Subject {
  work: string;
  subject: string | null;
}

export function useKeptSubjects(device: Device): void {
  const { rows, loading, error } = useQuery<Subject>(device, UNSENT);
  const unsent = loading || error ? null : JSON.stringify(rows);
  useEffect(() => {
    if (!unsent) return;
    const keep = device.transaction(async (it) => {
      const all = "SELECT value ->> 'work' AS work, value ->> 'subject' AS subject FROM json_each(?)";
      await it.execute(`DELETE FROM local__subject WHERE work NOT IN (SELECT work FROM (${all}))`, [unsent]);
      await it.execute(`REPLACE INTO local__subject SELECT * FROM (${all}) WHERE subject NOT NULL`, [unsent]);
    });
    // A phone that is signed out takes no write, and keeps what it has.
    keep.catch(() => {});
  }, [device, unsent]);
}

export function useSubjects(): (work: string) => string | null {
  const known = [...useRows<Subject>(UNSENT), ...useRows<Subject>("SELECT * FROM local__subject")];
  return (work) => known.find((it) => it.work === work && it.subject)?.subject ?? null;
}
