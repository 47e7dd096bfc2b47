/**
 * What each saved change was. The outbox forgets an applied write's content, so its kind is copied to a local table while it
 * is on its way. That table outlasts a removal, so it has none of the values.
 */

import type { Device } from "circlestore";
import { useQuery } from "circlestore/react";
import { useEffect } from "react";

import { useRows } from "./session";

export const KINDS_OF_WORK = "CREATE TABLE IF NOT EXISTS local__work (id TEXT PRIMARY KEY, tables TEXT)";

const ON_THEIR_WAY = `
  SELECT id, (SELECT json_group_array(DISTINCT value ->> 'table') FROM json_each(content)) AS tables
  FROM circlestore_outbox WHERE kind = 'write' AND state IN ('pending', 'saved')`;
const SHOWN = "SELECT id FROM circlestore_outbox ORDER BY seq DESC LIMIT 30";
const NAMES: Record<string, string> = {
  attendance: "A finished visit",
  care_team: "A care team",
  dose: "A dose",
  medication: "A medication",
  note: "A note",
  supply: "A change of stock",
  visit: "A change to a shift",
};

export function useKeptKinds(device: Device): void {
  const { rows } = useQuery(device, ON_THEIR_WAY);
  const work = rows.length > 0 ? JSON.stringify(rows) : null;
  useEffect(() => {
    if (!work) return;
    const keep = device.transaction(async (it) => {
      const all = "SELECT value ->> 'id', value ->> 'tables' FROM json_each(?)";
      await it.execute(`REPLACE INTO local__work ${all}`, [work]);
      await it.execute(`DELETE FROM local__work WHERE id NOT IN (${SHOWN})`);
    });
    // A phone that is signed out takes no write.
    keep.catch(() => {});
  }, [device, work]);
}

export function useKinds(): (id: string) => string | undefined {
  const known = useRows<{ id: string; tables: string }>("SELECT * FROM local__work");
  return (id) => {
    const tables: string[] = JSON.parse(known.find((it) => it.id === id)?.tables ?? "[]");
    const names = tables.flatMap((table) => NAMES[table] ?? []);
    return names.join(" · ") || undefined;
  };
}
