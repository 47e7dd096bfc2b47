/** A half-typed note. It is kept in a local table, which is encrypted like the rest and never synced. */

import type { Transaction } from "circlestore";
import { type ComponentProps, useEffect, useRef } from "react";

import { useRows, useSession } from "./session";

/** It has no reference to the circle: like a refused note, her own words outlast her removal from the team. */
export const DRAFTS = `
  CREATE TABLE IF NOT EXISTS local__draft (circle TEXT, visit TEXT, body TEXT, PRIMARY KEY (circle, visit));
  CREATE TABLE IF NOT EXISTS local__draft_photo (circle TEXT, visit TEXT, photo TEXT, PRIMARY KEY (circle, visit))`;
export const ALL_DRAFTS = `
  SELECT circle, visit, body, photo FROM local__draft FULL JOIN local__draft_photo USING (circle, visit)
  WHERE body != '' OR photo IS NOT NULL`;

export async function dropDraft(transaction: Transaction, team: string, visit: string): Promise<void> {
  for (const table of ["local__draft", "local__draft_photo"])
    await transaction.execute(`DELETE FROM ${table} WHERE circle = ? AND visit = ?`, [team, visit]);
}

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

/** A draft's photo. It is stored as soon as it is chosen, and `settled` gives it once that is done. */
export function useDraftPhoto(team: string, visit: string) {
  const { device, attempt } = useSession();
  const sql = "SELECT photo FROM local__draft_photo WHERE circle = ? AND visit = ?";
  const [chosen] = useRows<{ photo: string | null }>(sql, team, visit);
  const storing = useRef<Promise<unknown>>(null);
  const keep = (photo: string | null) =>
    device.execute("REPLACE INTO local__draft_photo VALUES (?, ?, ?)", [team, visit, photo]);
  async function store(file: File) {
    const image = await createImageBitmap(file).catch(() =>
      Promise.reject("That file is not a photo that phones can show."),
    );
    image.close();
    await keep(await device.putFile(file));
  }
  function choose(file: File) {
    const stored = (storing.current = Promise.allSettled([storing.current]).then(() => store(file)));
    void attempt(stored).then(() => storing.current === stored && (storing.current = null));
  }
  async function settled(): Promise<string | null> {
    await storing.current;
    return (await device.query<{ photo: string | null }>(sql, [team, visit]))[0]?.photo ?? null;
  }
  // A file that no row will name would otherwise be uploaded all the same.
  async function remove() {
    const photo = await settled();
    await keep(null);
    if (photo) await device.discardFile(photo);
  }
  return { isChosen: !!chosen?.photo, choose, remove: () => attempt(remove()), settled };
}
