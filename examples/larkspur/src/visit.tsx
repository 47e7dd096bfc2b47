/** One visit. Its plan is the store's; the medication list and the notes are the care team's alone. */

import type { Transaction } from "circlestore";
import { ChevronLeft, Lock } from "lucide-react";
import { useState } from "react";

import { dropDraft, useDraft, useDraftPhoto } from "./draft";
import { Medication } from "./medication";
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

const NOTES = `
  SELECT note.id, body, photo, written_at, author, ${nameOf("author")} AS name
  FROM visit CROSS JOIN note ON visit.id = note.visit
  WHERE circle = ? AND patient = ? ORDER BY written_at DESC, note.id DESC LIMIT ?`;

async function finish(transaction: Transaction, visit: string): Promise<void> {
  await transaction.execute("UPDATE visit SET status = 'done' WHERE id = ?", [visit]);
  await transaction.execute("INSERT INTO attendance (visit) VALUES (?)", [visit]);
}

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
        <div className="row">
          <button onClick={giveBack}>Hand this shift back</button>
          {!team && (
            <button className="primary" onClick={() => attempt(device.transaction((it) => finish(it, id)))}>
              Finish this visit
            </button>
          )}
        </div>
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
      if (field("finish")) await finish(transaction, visit.id);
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

/** The corrections that are being typed, by their notes' ids. They outlast their screen. */
const corrections = new Map<string, { openedWith: string; text: string }>();

/** The button is only a courtesy. Every phone refuses a change to a note by anyone but its author. */
function Note({ note, team }: { note: NoteRow; team: string }) {
  const { device, attempt } = useSession();
  const [openedWith, showOpenedWith] = useState(corrections.get(note.id)?.openedWith);
  function setOpenedWith(body: string | undefined) {
    if (body === undefined) corrections.delete(note.id);
    else corrections.set(note.id, { openedWith: body, text: corrections.get(note.id)?.text ?? body });
    showOpenedWith(body);
  }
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
        <textarea
          name="body"
          aria-label="Correction"
          defaultValue={corrections.get(note.id)?.text}
          rows={2}
          required
          onInput={(event) => corrections.set(note.id, { openedWith, text: event.currentTarget.value })}
        />
        <button>Save correction</button>
        <button type="button" onClick={() => setOpenedWith(undefined)}>
          Cancel
        </button>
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
