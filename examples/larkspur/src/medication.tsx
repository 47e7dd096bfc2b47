/** A patient's medication list: adding a drug, giving it, and putting a mistake right. */

import type { Device } from "circlestore";
import { Pill } from "lucide-react";
import { useState } from "react";

import { unrecordedDoses, withdrawWarnings } from "./doses";
import { Entry } from "./parts";
import { nameOf, useRows, useSession } from "./session";
import type { VisitRow } from "./visit";

interface Row {
  id: string;
  drug: string;
  dosage: string;
  given: string | null;
  unrecorded: number;
}

const MEDICATION = `
  SELECT id, drug, dosage,
         (SELECT ${nameOf("nurse")} FROM dose WHERE circle = ?1 AND medication = medication.id AND due_at = ?3) AS given,
         ${unrecordedDoses("?1", "medication.id", "?4")} AS unrecorded
  FROM medication WHERE circle = ?1 AND patient = ?2 ORDER BY drug`;
/** A second tap adds nothing. If a colleague's dose has just arrived, it fails. */
const GIVE = `
  INSERT INTO dose (circle, medication, due_at, visit, what) SELECT ?1, ?2, ?3, ?4, ?5
  WHERE NOT EXISTS (SELECT 1 FROM dose WHERE circle = ?1 AND medication = ?2 AND due_at = ?3 AND nurse = circlestore_user())`;
const MANAGES =
  "SELECT 1 FROM circlestore_members WHERE audience = ? AND user = circlestore_user() AND role = 'manager'";

/** What is the same in every way to type a drug's name. */
const drugKey = (drug: string) =>
  drug
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\s\p{Pd}\p{M}\p{Cf}]/gu, "");

/**
 * For a drug that a colleague has added first. It asks before it changes her dosage, and resolves to whether the list
 * now has this one.
 */
export async function adoptDosage(
  device: Device,
  team: string,
  { id, dosage }: { id: string; dosage: string },
): Promise<boolean> {
  const key = [team, id];
  const [listed] = await device.query<Row>("SELECT * FROM medication WHERE circle = ? AND id = ?", key);
  if (!listed) throw "That drug is no longer on the list. Add it again at the visit.";
  if (listed.dosage === dosage) return true;
  if (!confirm(`${listed.drug} is on the list as “${listed.dosage}”. Change that to “${dosage}”?`))
    return false;
  await device.execute("UPDATE medication SET dosage = ? WHERE circle = ? AND id = ?", [dosage, ...key]);
  return true;
}

export function Medication({ visit, team }: { visit: VisitRow; team: string }) {
  const { device, attempt } = useSession();
  const [edited, setEdited] = useState<string>();
  const list = useRows<Row>(MEDICATION, team, visit.patient, visit.starts_at, visit.id);
  const give = (id: string, what: string) =>
    attempt(device.execute(GIVE, [team, id, visit.starts_at, visit.id, what]));
  // Two who add the same drug give it the same id, so that their doses can be matched although one loses.
  async function prescribe(drug: string, dosage: string) {
    const listed = list.find((it) => drugKey(it.drug) === drugKey(drug));
    if (listed) throw `${listed.drug} is on the list already. Edit it to change its dosage.`;
    const row = [team, `${visit.patient} ${drugKey(drug)}`, visit.patient, drug, dosage];
    await device.execute(
      "INSERT INTO medication (circle, id, patient, drug, dosage) VALUES (?, ?, ?, ?, ?)",
      row,
    );
  }
  return (
    <section>
      <h2>Medication</h2>
      <div className="card list">
        {list.map((row) => {
          const { id, drug, dosage, given, unrecorded } = row;
          if (id === edited)
            return (
              <Editing key={id} row={row} visit={visit} team={team} close={() => setEdited(undefined)} />
            );
          return (
            <div key={id} className="row" role="group" aria-label={drug}>
              <Pill size={18} />
              <span className="grow">
                <strong>{drug}</strong>
                <small>{dosage}</small>
              </span>
              <button onClick={() => setEdited(id)}>Edit</button>
              {unrecorded > 0 ? (
                <span className="chip lost">
                  {given || unrecorded > 1 ? "Given more than once" : "Already given"}
                </span>
              ) : given ? (
                <span className="chip done">Given by {given.split(" ")[0]}</span>
              ) : (
                <button onClick={() => give(id, `${drug} ${dosage}`)}>Give</button>
              )}
            </div>
          );
        })}
        <Entry action={(field) => attempt(prescribe(field("drug"), field("dosage")))}>
          <input name="drug" aria-label="Drug" placeholder="Drug" required />
          <input name="dosage" aria-label="Dosage" placeholder="Dosage" required />
          <button>Add</button>
        </Entry>
      </div>
    </section>
  );
}

function Editing({ row, visit, team, close }: { row: Row; visit: VisitRow; team: string; close(): void }) {
  const { device, attempt } = useSession();
  const manages = useRows(MANAGES, team).length > 0;
  const [openedWith, setOpenedWith] = useState(row.dosage);
  const key = [team, row.id];
  const finish = (action: Promise<unknown>) => attempt(action.then(close));
  async function changeDosage(dosage: string) {
    if (row.dosage !== openedWith) {
      setOpenedWith(row.dosage);
      throw `Not saved, since the dosage was changed meanwhile to “${row.dosage}”. Save again to replace that.`;
    }
    await device.execute("UPDATE medication SET dosage = ? WHERE circle = ? AND id = ?", [dosage, ...key]);
  }
  const remove = () =>
    device.transaction(async (it) => {
      const doses = await it.query("SELECT 1 FROM dose WHERE circle = ? AND medication = ? LIMIT 1", key);
      if (doses.length > 0)
        throw "It has been given, so it stays on the record. Change its dosage to “stopped”.";
      await it.execute("DELETE FROM medication WHERE circle = ? AND id = ?", key);
    });
  // The note keeps what the record said, and is signed by whoever struck it out.
  const strikeOut = () =>
    device.transaction(async (it) => {
      const dose = [...key, visit.starts_at];
      await it.execute("DELETE FROM dose WHERE circle = ? AND medication = ? AND due_at = ?", dose);
      const text = `Struck out: ${row.drug}, due ${visit.starts_at}, which ${row.given} had recorded.`;
      await it.execute("INSERT INTO note (circle, visit, body) VALUES (?, ?, ?)", [team, visit.id, text]);
    });
  const asking = (question: string, action: () => Promise<unknown>) => () =>
    confirm(question) && finish(action());
  return (
    <div className="list" role="group" aria-label={row.drug}>
      <strong>{row.drug}</strong>
      <Entry action={(field) => finish(changeDosage(field("dosage")))}>
        <input name="dosage" aria-label="New dosage" defaultValue={openedWith} required />
        <button>Save</button>
        <button type="button" onClick={close}>
          Cancel
        </button>
      </Entry>
      {!row.given ? (
        <button onClick={asking(`Take ${row.drug} off the list?`, remove)}>Take it off the list</button>
      ) : manages ? (
        <button onClick={asking(`Was ${row.drug} not given at this visit?`, strikeOut)}>
          Strike out this dose
        </button>
      ) : (
        <small>If this dose was recorded by mistake, the team's manager can strike it out.</small>
      )}
      {row.unrecorded > 0 && (
        <button
          onClick={asking(`Was no other dose of ${row.drug} given at this visit?`, () =>
            withdrawWarnings(device, team, row.id, visit.id),
          )}
        >
          Withdraw the warning
        </button>
      )}
    </div>
  );
}
