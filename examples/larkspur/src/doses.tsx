/** A dose whose record did not go through. The patient has had the drug all the same, so her whole team must know. */

import type { Device } from "circlestore";

import { useSession } from "./session";

export const LOST_DOSE = "(table_name = 'dose' AND change = 'insert' AND error != 'ParentDeleted')";
/** Of a lost dose: whether another record has its place. */
export const IS_SECOND = `EXISTS (
  SELECT 1 FROM dose WHERE circle = audience AND medication = content ->> 'medication' AND due_at = content ->> 'due_at')`;

/** Of a lost dose: whether it is hers, and so is the record that has its place. She may have made both for one dose. */
export const IS_HERS_TWICE = `author = circlestore_user() AND EXISTS (
  SELECT 1 FROM dose WHERE circle = audience AND medication = content ->> 'medication' AND due_at = content ->> 'due_at'
    AND nurse = author)`;

/** Such a dose's note is named for it, so that two who record it make one note. */
const ALSO = " also given by write ";
export const REPEATED_NOTE = `(table_name = 'note' AND error = 'DuplicateKey' AND instr(content ->> 'id', '${ALSO}'))`;

/** SQL for how many such doses of a medication were given at a visit, whether or not they have their notes yet. */
export const unrecordedDoses = (team: string, medication: string, visit: string) => `(
  SELECT count(*) FROM (
    SELECT ${medication} || '${ALSO}' || write FROM circlestore_conflicts
    WHERE audience = ${team} AND ${LOST_DOSE} AND content ->> 'medication' = ${medication} AND content ->> 'visit' = ${visit}
    UNION SELECT note.id FROM note
    WHERE note.circle = ${team} AND note.visit = ${visit} AND instr(note.id, ${medication} || '${ALSO}') = 1))`;

export interface UnrecordedDose {
  write: string;
  team: string;
  nurse: string | null;
  isSecond: boolean;
  content: { medication: string; due_at: string; visit?: string; what?: string };
}

const titleOf = ({ isSecond }: UnrecordedDose) => (isSecond ? "Given twice" : "Given, but not on the record");

function textOf(dose: UnrecordedDose): string {
  const { what, due_at } = dose.content;
  const who = `${dose.nurse ?? "A former colleague"}${dose.isSecond ? " also" : ""}`;
  return `${titleOf(dose)}: ${what ?? "a drug"}, due ${due_at}. ${who} gave it.`;
}

export async function recordInNotes(device: Device, dose: UnrecordedDose): Promise<void> {
  const { medication, visit } = dose.content;
  if (!visit) return;
  const row = [dose.team, medication + ALSO + dose.write, visit, textOf(dose)];
  await device.execute("INSERT OR IGNORE INTO note (circle, id, visit, body) VALUES (?, ?, ?, ?)", row);
}

/** Each note stays, under an id that no longer counts as a dose. Only its author may do this. */
export async function withdrawWarnings(device: Device, team: string, medication: string, visit: string) {
  const them = "FROM note WHERE circle = ?1 AND visit = ?2 AND instr(id, ?3) = 1";
  const key = [team, visit, medication + ALSO];
  await device.transaction(async (it) => {
    const notes = await it.query<{ author: string }>(`SELECT author ${them}`, key);
    if (notes.length === 0) throw "That warning is still in the Inbox. Deal with it there.";
    if (notes.some((note) => note.author !== device.user))
      throw "Only the nurse who put that warning in the notes can withdraw it.";
    await it.execute(
      `INSERT INTO note (circle, visit, body) SELECT circle, visit, 'Withdrawn: ' || body ${them}`,
      key,
    );
    await it.execute(`DELETE ${them}`, key);
  });
}

/** The whole team sees it, and it leaves their inboxes only by becoming a note, unless its visit is gone or it was one dose. */
export function DoseWarning(props: { dose: UnrecordedDose; shift: string | null; isHersTwice: boolean }) {
  const { dose, shift, isHersTwice } = props;
  const { device, attempt } = useSession();
  async function record() {
    if (shift) await recordInNotes(device, dose);
    await device.dismissConflicts(dose.write);
  }
  return (
    <article className="card list conflict" aria-label={titleOf(dose)}>
      <div>
        <strong>{textOf(dose)}</strong>
        {shift && <small>Visit to {shift}</small>}
      </div>
      <button onClick={() => attempt(record())}>{shift ? "Record in the notes" : "Dismiss"}</button>
      {isHersTwice && (
        <button onClick={() => attempt(device.dismissConflicts(dose.write))}>It was one dose</button>
      )}
    </article>
  );
}
