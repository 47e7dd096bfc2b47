/** Sending a refused write again. Her colleagues, or she herself, may have recorded the same thing meanwhile. */

import { CirclestoreError, type OutboxItem } from "circlestore";

import { recordInNotes, type UnrecordedDose } from "./doses";
import { adoptDosage } from "./medication";
import type { Session } from "./session";

const failsAs = (error: unknown, ...names: string[]) =>
  error instanceof CirclestoreError && names.includes(error.name);

export async function sendAgain(session: Session, { id, content }: OutboxItem): Promise<void> {
  const { device, me } = session;
  const [change] = JSON.parse(content);
  try {
    await device.retry(id);
  } catch (error) {
    if (
      change?.change !== "insert" ||
      !failsAs(error, "DuplicateKey", "UniqueTaken", "CannotRetry", "ParentMissing")
    )
      throw error;
    if (change.table === "dose")
      return settleDose(session, {
        write: id,
        team: change.audience,
        nurse: me.name,
        content: change.content,
      });
    if (change.table !== "medication") throw error;
    if (await adoptDosage(device, change.audience, change.content)) await device.dismiss(id);
  }
}

/** The patient has had the drug, so the team must learn of it even if the write cannot be made as it was. */
async function settleDose(session: Session, dose: Omit<UnrecordedDose, "isSecond">): Promise<void> {
  const { device } = session;
  const { medication, due_at, visit = null, what = null } = dose.content;
  const key = [dose.team, medication];
  const sql = "SELECT nurse FROM dose WHERE circle = ? AND medication = ? AND due_at = ?";
  const [recorded] = await device.query<{ nurse: string }>(sql, [...key, due_at]);
  if (recorded?.nurse === device.user) {
    const question = `You have recorded ${what ?? "this drug"} for that visit again since. Was it all one dose?`;
    if (confirm(question)) return void (await device.dismiss(dose.write));
    if (!confirm("Tell the team that it was given twice?")) return;
  }
  const isListed =
    (await device.query("SELECT 1 FROM medication WHERE circle = ? AND id = ?", key)).length > 0;
  if (!recorded && isListed) {
    const insert = "INSERT INTO dose (circle, medication, due_at, visit, what) VALUES (?, ?, ?, ?, ?)";
    await device.execute(insert, [...key, due_at, visit, what]);
    await device.dismiss(dose.write);
    return;
  }
  if (!isListed && (await device.query(REFUSED_DRUG, key)).length > 0)
    throw "Send the medication again first, and then its dose.";
  await recordInNotes(device, { ...dose, isSecond: !!recorded });
  await device.dismiss(dose.write);
  throw recorded
    ? "Given twice: that dose was on the record already. Yours is now in the team's notes."
    : "That drug is not on the list, so your dose is now in the team's notes.";
}

const REFUSED_DRUG = `
  SELECT 1 FROM circlestore_outbox WHERE state = 'rejected' AND content ->> '$[0].table' = 'medication'
    AND content ->> '$[0].audience' = ? AND content ->> '$[0].content.id' = ?`;
