/** What waits for a person, and where each of this phone's changes stands. */

import type { Conflict, OutboxItem } from "circlestore";
import { Inbox } from "lucide-react";

import { Empty } from "./parts";
import { nameOf, useRows, useSession, visitName } from "./session";
import { Unsaved, UNSAVED } from "./unsaved";
import { describeChange, describeItem, reason, STATES } from "./words";

type Row = Conflict & { name: string | null; shift: string | null };

/** The record of it lost, but the patient has had the drug. */
const SECOND_DOSE = "(table_name = 'dose' AND error = 'UniqueTaken')";
/** Her own changes that lost, her teams' records that a delete has set aside, and their doses that were given twice. */
const HERS = `(author = circlestore_user() OR (audience != 'store' AND error = 'ParentDeleted') OR ${SECOND_DOSE})`;
const TAKEN_FROM_HER = "visit AS taken WHERE taken_from = circlestore_user()";

export const INBOX_SIZE = `(SELECT count(DISTINCT write) FROM circlestore_conflicts WHERE ${HERS})
  + (SELECT count(*) FROM circlestore_outbox WHERE ${UNSAVED}) + (SELECT count(*) FROM ${TAKEN_FROM_HER})`;

const CONFLICTS = `
  SELECT conflicts.*, ${nameOf("author")} AS name, ${SECOND_DOSE} AS is_second_dose,
         ${visitName("content ->> iif(table_name = 'visit', 'id', 'visit')")} AS shift
  FROM circlestore_conflicts AS conflicts WHERE ${HERS}
  ORDER BY position DESC, audience DESC, ordinal LIMIT 200`;
const TAKEN = `SELECT id, ${nameOf("carer")} AS name, ${visitName("taken.id")} AS shift FROM ${TAKEN_FROM_HER}`;

export function Activity() {
  const { device, attempt } = useSession();
  const conflicts = useRows<Row & { is_second_dose: number }>(CONFLICTS);
  const taken = useRows<{ id: string; name: string | null; shift: string }>(TAKEN);
  const [inbox] = useRows<{ size: number }>(`SELECT ${INBOX_SIZE} AS size`);
  const outbox = useRows<OutboxItem>("SELECT * FROM circlestore_outbox ORDER BY seq DESC LIMIT 30");
  const writes = [...new Set(conflicts.map((conflict) => conflict.write))];
  const acknowledge = (id: string) =>
    attempt(device.execute("UPDATE visit SET taken_from = NULL WHERE id = ?", [id]));
  return (
    <>
      <h1>Inbox</h1>
      <Unsaved />
      {taken.map(({ id, name, shift }) => (
        <article key={id} className="card row conflict" aria-label="Shift taken over">
          <span className="grow">
            <strong>{name ?? "A colleague"} has taken over your shift</strong>
            <small>Visit to {shift}</small>
          </span>
          <button onClick={() => acknowledge(id)}>Dismiss</button>
        </article>
      ))}
      {writes.map((write) => {
        const rows = conflicts.filter((conflict) => conflict.write === write);
        return rows[0].is_second_dose ? (
          <SecondDose key={write} {...rows[0]} />
        ) : (
          <LostWrite key={write} rows={rows} />
        );
      })}
      {inbox?.size === 0 && <Empty icon={<Inbox />}>No conflicts need anyone's attention.</Empty>}
      {outbox.length > 0 && (
        <section aria-label="Your changes">
          <h2>Your changes</h2>
          <div className="card list">
            {outbox.map((item) => (
              <div key={item.id} className="row">
                <span className="grow">
                  {describeItem(item)}
                  {item.error && <small>{reason(item.error)}</small>}
                </span>
                <span className={`chip ${item.state}`}>{STATES[item.state]}</span>
              </div>
            ))}
          </div>
        </section>
      )}
    </>
  );
}

function LostWrite({ rows }: { rows: Row[] }) {
  const { device, attempt } = useSession();
  const { write, error, name, table_name, content } =
    rows.find((row) => row.error !== "AnotherPartLost") ?? rows[0];
  const shift = rows.find((row) => row.shift)?.shift;
  const isSetAside = error === "ParentDeleted";
  const isClaim = table_name === "visit" && error === "ChangedSinceRead" && JSON.parse(content).carer;

  // Restoring the claim would tell the winner nothing, so one write takes the shift and says from whom.
  async function takeOver() {
    const { id } = JSON.parse(content);
    const [holder] = await device.query(`SELECT ${nameOf("carer")} AS name FROM visit WHERE id = ?`, [id]);
    if (holder?.name && !confirm(`Take this shift from ${holder.name}? They will be told.`)) return;
    await device.execute(
      "UPDATE visit SET taken_from = carer, carer = ?1 WHERE id = ?2 AND carer IS NOT ?1",
      [device.user, id],
    );
    await device.dismissConflicts(write);
  }

  return (
    <article className="card list conflict" aria-label="Conflict">
      <div>
        {rows.map((row, index) => (
          <strong key={index}>{describeChange(row.table_name, JSON.parse(row.content))}</strong>
        ))}
        {shift && <small>Visit to {shift}</small>}
        <small>
          {isSetAside ? "After a delete by" : "From"} {name ?? "a former colleague"}. {reason(error)}
        </small>
      </div>
      <div className="row">
        <button onClick={() => attempt(device.dismissConflicts(write))}>Dismiss</button>
        <button onClick={() => attempt(isClaim ? takeOver() : device.restoreConflicts(write))}>
          {isSetAside ? "Bring back" : "Apply anyway"}
        </button>
      </div>
    </article>
  );
}

/** The whole team sees it, and it leaves their inboxes only by becoming a note. */
function SecondDose({ write, audience, name, shift, content }: Row) {
  const { device, attempt } = useSession();
  const { what, due_at, visit } = JSON.parse(content);
  const text = `Given twice: ${what ?? "a drug"}, due ${due_at}. ${name ?? "A former colleague"} also gave it.`;
  async function record() {
    if (visit)
      await device.execute("INSERT INTO note (circle, visit, body) VALUES (?, ?, ?)", [
        audience,
        visit,
        text,
      ]);
    await device.dismissConflicts(write);
  }
  return (
    <article className="card list conflict" aria-label="Given twice">
      <div>
        <strong>{text}</strong>
        {shift && <small>Visit to {shift}</small>}
      </div>
      <button onClick={() => attempt(record())}>{visit ? "Record in the notes" : "Dismiss"}</button>
    </article>
  );
}
