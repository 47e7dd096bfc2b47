/** One visit. Its plan is the store's; the medication list and the notes are the care team's alone. */

import { ChevronLeft, Lock, Pill } from "lucide-react";
import { useState } from "react";

import { unrecordedDoses } from "./doses";
import { dropDraft, useDraft, useDraftPhoto } from "./draft";
import { Empty, Entry } from "./parts";
import { Photo } from "./photo";
import { nameOf, PAGE, useRows, useSession } from "./session";

export interface VisitRow {
  id: string;
  patient: string;
  name: string;
  district: string;
  starts_at: string;
  time: string;
  minutes: number;
  carer: string | null;
  carer_name: string | null;
  done_by: string | null;
  status: string;
  team: string | null;
}

interface NoteRow {
  id: string;
  body: string;
  photo: string | null;
  written_at: string;
  author: string | null;
  name: string | null;
}

const MEDICATION = `
  SELECT id, drug, dosage,
         (SELECT ${nameOf("nurse")} FROM dose WHERE circle = ?1 AND medication = medication.id AND due_at = ?3) AS given,
         ${unrecordedDoses("?1", "medication.id", "?4")} AS unrecorded
  FROM medication WHERE circle = ?1 AND patient = ?2 ORDER BY drug`;
const NOTES = `
  SELECT note.id, body, photo, written_at, author, ${nameOf("author")} AS name
  FROM visit CROSS JOIN note ON visit.id = note.visit
  WHERE circle = ? AND patient = ? ORDER BY written_at DESC, note.id DESC LIMIT ?`;

export function Visit({ visit, close }: { visit: VisitRow; close(): void }) {
  const { device, attempt } = useSession();
  const { id, name, time, minutes, carer, carer_name, done_by, status, team } = visit;
  const giveBack = () => attempt(device.execute("UPDATE visit SET carer = NULL WHERE id = ?", [id]));
  return (
    <>
      <button className="plain back" onClick={close}>
        <ChevronLeft size={18} /> Back
      </button>
      <h1>
        {name}
        <small>
          {time} · {minutes} min · {done_by ?? carer_name ?? "Open shift"} · {status}
        </small>
      </h1>
      {carer === device.user && status === "planned" && (
        <button onClick={giveBack}>Hand this shift back</button>
      )}
      {team ? (
        <>
          <Medication visit={visit} team={team} />
          <Notes key={team} visit={visit} team={team} />
        </>
      ) : (
        <Empty icon={<Lock />}>
          Medication and notes are private to the care team. This phone does not have them, nor their key.
        </Empty>
      )}
    </>
  );
}

function Medication({ visit, team }: { visit: VisitRow; team: string }) {
  const { device, attempt } = useSession();
  const list = useRows<{
    id: string;
    drug: string;
    dosage: string;
    given: string | null;
    unrecorded: number;
  }>(MEDICATION, team, visit.patient, visit.starts_at, visit.id);
  const give = (id: string, what: string) =>
    attempt(
      device.execute("INSERT INTO dose (circle, medication, due_at, visit, what) VALUES (?, ?, ?, ?, ?)", [
        team,
        id,
        visit.starts_at,
        visit.id,
        what,
      ]),
    );
  // Two who add the same drug give it the same id, so that their doses can be matched although one loses.
  const prescribe = (field: (name: string) => string) =>
    attempt(
      device.execute("INSERT INTO medication (circle, id, patient, drug, dosage) VALUES (?, ?, ?, ?, ?)", [
        team,
        `${visit.patient} ${field("drug")}`,
        visit.patient,
        field("drug"),
        field("dosage"),
      ]),
    );
  return (
    <section>
      <h2>Medication</h2>
      <div className="card list">
        {list.map(({ id, drug, dosage, given, unrecorded }) => (
          <div key={id} className="row">
            <Pill size={18} />
            <span className="grow">
              <strong>{drug}</strong>
              <small>{dosage}</small>
            </span>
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
        ))}
        <Entry action={prescribe}>
          <input name="drug" aria-label="Drug" placeholder="Drug" required />
          <input name="dosage" aria-label="Dosage" placeholder="Dosage" required />
          <button>Add</button>
        </Entry>
      </div>
    </section>
  );
}

function Notes({ visit, team }: { visit: VisitRow; team: string }) {
  const { device, attempt } = useSession();
  const [most, setMost] = useState(PAGE);
  const notes = useRows<NoteRow>(NOTES, team, visit.patient, most);
  const draft = useDraft(team, visit.id);
  const draftPhoto = useDraftPhoto(team, visit.id);
  async function save(field: (name: string) => string) {
    const photo = await draftPhoto.settled();
    // One write: everyone sees that the visit is done, and the team sees the note with it.
    await device.transaction(async (transaction) => {
      const row = [team, visit.id, field("body"), photo];
      await transaction.execute("INSERT INTO note (circle, visit, body, photo) VALUES (?, ?, ?, ?)", row);
      await dropDraft(transaction, team, visit.id);
      if (field("finish"))
        await transaction.execute("UPDATE visit SET status = 'done', done_by = ? WHERE id = ?", [
          device.user,
          visit.id,
        ]);
    });
  }
  return (
    <section>
      <h2>Notes</h2>
      <div className="card list">
        <Entry action={(field) => attempt(save(field))}>
          <textarea name="body" aria-label="Note" placeholder="How did it go?" rows={2} required {...draft} />
          {draftPhoto.isChosen ? (
            <button type="button" onClick={draftPhoto.remove}>
              Remove the chosen photo
            </button>
          ) : (
            <input
              aria-label="Photo"
              type="file"
              accept="image/*"
              onChange={({ target }) => {
                if (target.files?.[0]) draftPhoto.choose(target.files[0]);
                target.value = "";
              }}
            />
          )}
          <button>Save note</button>
          {visit.status === "planned" && (
            <button className="primary" name="finish" value="yes">
              Save and finish visit
            </button>
          )}
        </Entry>
        {notes.map((note) => (
          <Note key={note.id} note={note} team={team} />
        ))}
        {notes.length >= most && <button onClick={() => setMost(2 * most)}>Show older</button>}
      </div>
    </section>
  );
}

/** The button is only a courtesy. Every phone refuses a change to a note by anyone but its author. */
function Note({ note, team }: { note: NoteRow; team: string }) {
  const { device, attempt } = useSession();
  const [openedWith, setOpenedWith] = useState<string>();
  // It is strict, so that it loses to a correction from her other phone which this one has not seen.
  const correct = (body: string) =>
    device.transaction(
      async (it) => {
        const key = [team, note.id];
        const [now] = await it.query<NoteRow>("SELECT body FROM note WHERE circle = ? AND id = ?", key);
        if (now && now.body !== openedWith) {
          setOpenedWith(now.body);
          throw `Not saved, since this note was corrected meanwhile. It now says: “${now.body}”. Save again to replace that.`;
        }
        await it.execute("UPDATE note SET body = ? WHERE circle = ? AND id = ?", [body, ...key]);
      },
      { strict: true },
    );
  if (openedWith !== undefined)
    return (
      <Entry action={(field) => attempt(correct(field("body")).then(() => setOpenedWith(undefined)))}>
        <textarea name="body" aria-label="Correction" defaultValue={note.body} rows={2} required />
        <button>Save correction</button>
      </Entry>
    );
  const when = new Date(`${note.written_at.replace(" ", "T")}Z`);
  return (
    <div className="row">
      <p className="grow note">
        {note.body}
        {note.photo && <Photo key={note.photo} file={note.photo} />}
        <small>
          {note.name ?? "Unsigned"} ·{" "}
          {when.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" })}
        </small>
      </p>
      {note.author === device.user && <button onClick={() => setOpenedWith(note.body)}>Correct</button>}
    </div>
  );
}
