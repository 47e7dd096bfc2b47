/** A half-typed note. It is kept in a local table, which is encrypted like the rest and never synced. */

import { type ComponentProps, useEffect, useRef } from "react";

import { useSession } from "./session";

/** It has no reference to the circle: like a refused note, her own words outlast her removal from the team. */
export const DRAFTS = `
  CREATE TABLE IF NOT EXISTS local__draft (circle TEXT, visit TEXT, body TEXT, PRIMARY KEY (circle, visit))`;
export const DROP_DRAFT = "DELETE FROM local__draft WHERE circle = ? AND visit = ?";

/** The properties that make a text area start with its draft, and keep each change. */
export function useDraft(team: string, visit: string): ComponentProps<"textarea"> {
  const { device, attempt } = useSession();
  const ref = useRef<HTMLTextAreaElement>(null);
  async function restore() {
    const sql = "SELECT body FROM local__draft WHERE circle = ? AND visit = ?";
    const [draft] = await device.query<{ body: string }>(sql, [team, visit]);
    if (draft && ref.current) ref.current.value = draft.body + ref.current.value;
  }
  useEffect(() => void attempt(restore()), [device, team, visit]);
  const keep = (body: string) =>
    device.execute("REPLACE INTO local__draft VALUES (?, ?, ?)", [team, visit, body]);
  return { ref, onInput: (event) => void attempt(keep(event.currentTarget.value)) };
}
