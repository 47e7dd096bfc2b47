/** What waits for a person, and where each of this phone's changes stands. */

import type { Conflict, OutboxItem } from "circlestore";
import { useSyncStatus } from "circlestore/react";
import { Inbox } from "lucide-react";

import { DoseWarning, IS_HERS_TWICE, IS_SECOND, LOST_DOSE, REPEATED_NOTE } from "./doses";
import { useKinds } from "./finished";
import { Handovers, HERS_TO_DECIDE } from "./handovers";
import { adoptDosage } from "./medication";
import { Empty } from "./parts";
import { usePendingPhotos } from "./photo";
import { nameOf, useRows, useSession, visitName } from "./session";
import { Unsaved, UNSAVED } from "./unsaved";
import { describeChange, describeItem, reason, STATES } from "./words";

type Row = Conflict & { name: string | null; shift: string | null; supply: string | null };

/** Her own changes that lost, her teams' records that a delete has set aside, and their doses that lost. */
const HERS = `((author = circlestore_user() AND ${REPEATED_NOTE} IS NOT TRUE)
  OR (audience != 'store' AND error = 'ParentDeleted') OR ${LOST_DOSE})`;
const TAKEN_FROM_HER = "visit AS taken WHERE taken_from = circlestore_user() AND carer IS NOT taken_from";

export const HER_LOSSES = `(SELECT count(DISTINCT write) FROM circlestore_conflicts
  WHERE ${HERS} AND author = circlestore_user() AND error != 'ParentDeleted')`;
export const INBOX_SIZE = `(SELECT count(DISTINCT write) FROM circlestore_conflicts WHERE ${HERS})
  + (SELECT count(*) FROM circlestore_outbox WHERE ${UNSAVED}) + (SELECT count(*) FROM ${TAKEN_FROM_HER})
  + (SELECT count(*) FROM ${HERS_TO_DECIDE})`;

const CONFLICTS = `
  SELECT conflicts.*, ${nameOf("author")} AS name, ${LOST_DOSE} AS is_dose, ${IS_SECOND} AS is_second,
         ${IS_HERS_TWICE} AS is_hers_twice,
         (SELECT name FROM supply WHERE table_name = 'supply' AND id = content ->> 'id') AS supply,
         ${visitName("content ->> iif(table_name = 'visit', 'id', 'visit')")} AS shift
  FROM circlestore_conflicts AS conflicts WHERE ${HERS}
  ORDER BY position DESC, audience DESC, ordinal LIMIT 200`;
const TAKEN = `SELECT id, carer, ${nameOf("carer")} AS name, ${visitName("taken.id")} AS shift FROM ${TAKEN_FROM_HER}`;

export function Activity() {
  const { device, attempt } = useSession();
  const conflicts = useRows<Row & { is_dose: number; is_second: number; is_hers_twice: number }>(CONFLICTS);
  const taken = useRows<{ id: string; carer: string | null; name: string | null; shift: string }>(TAKEN);
  const [inbox] = useRows<{ size: number }>(`SELECT ${INBOX_SIZE} AS size`);
  const outbox = useRows<OutboxItem>("SELECT * FROM circlestore_outbox ORDER BY seq DESC LIMIT 30");
  const kindOf = useKinds();
  const photos = usePendingPhotos(device) ?? 0;
  const { unsaved, isEvictable } = useSyncStatus(device);
  const writes = [...new Set(conflicts.map((conflict) => conflict.write))];
  const acknowledge = (id: string) =>
    attempt(device.execute("UPDATE visit SET taken_from = NULL WHERE id = ?", [id]));
  return (
    <>
      <h1>Inbox</h1>
      <Unsaved />
      <Handovers />
      {taken.map(({ id, carer, name, shift }) => (
        <article key={id} className="card row conflict" aria-label="Shift taken over">
          <span className="grow">
            <strong>
              {carer
                ? `${name ?? "A colleague"} has taken over your shift`
                : "A colleague has given up your shift. It is open, and nobody has it"}
            </strong>
            <small>Visit to {shift}</small>
          </span>
          <button onClick={() => acknowledge(id)}>Dismiss</button>
        </article>
      ))}
      {writes.map((write) => {
        const rows = conflicts.filter((conflict) => conflict.write === write);
        const { is_dose, is_second, is_hers_twice, audience, name, content, shift } = rows[0];
        if (!is_dose) return <LostWrite key={write} rows={rows} />;
        const dose = {
          write,
          team: audience,
          nurse: name,
          isSecond: !!is_second,
          content: JSON.parse(content),
        };
        return <DoseWarning key={write} dose={dose} shift={shift} isHersTwice={!!is_hers_twice} />;
      })}
      {inbox?.size === 0 && <Empty icon={<Inbox />}>No conflicts need anyone's attention.</Empty>}
      {outbox.length > 0 && (
        <section aria-label="Your changes">
          <h2>Your changes</h2>
          {isEvictable && !!(unsaved || photos) && (
            <p className="card">
              This browser may clear what is only on this phone. Go online soon, or install the app.
            </p>
          )}
          {photos > 0 && <p className="card">Photos that are still only on this phone: {photos}</p>}
          <div className="card list">
            {outbox.map((item) => (
              <div key={item.id} className="row">
                <span className="grow">
                  {(item.state === "applied" && kindOf(item.id)) || describeItem(item)}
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
  const { write, error, name, table_name, content, audience, supply } =
    rows.find((row) => row.error !== "AnotherPartLost") ?? rows[0];
  const shift = rows.find((row) => row.shift)?.shift;
  const isSetAside = error === "ParentDeleted";
  const changesCarer =
    table_name === "visit" && error === "ChangedSinceRead" && "carer" in JSON.parse(content);

  // Restoring it would tell the winner nothing, so one write takes the shift and says from whom.
  async function takeOver() {
    const { id, carer } = JSON.parse(content);
    const [holder] = await device.query(`SELECT ${nameOf("carer")} AS name FROM visit WHERE id = ?`, [id]);
    const question = `Take this shift from ${holder?.name}${carer ? "" : ", and leave it open"}? They will be told.`;
    if (holder?.name && !confirm(question)) return;
    await device.execute(
      `UPDATE visit SET taken_from = coalesce(nullif(carer, circlestore_user()), taken_from), carer = ?1
       WHERE id = ?2 AND carer IS NOT ?1`,
      [carer, id],
    );
    await device.dismissConflicts(write);
  }

  async function applyAnyway() {
    if (changesCarer) return takeOver();
    if (table_name !== "medication" || !["DuplicateKey", "UniqueTaken"].includes(error))
      return device.restoreConflicts(write);
    if (await adoptDosage(device, audience, JSON.parse(content))) await device.dismissConflicts(write);
  }

  return (
    <article className="card list conflict" aria-label="Conflict">
      <div>
        {rows.map((row, index) => (
          <strong key={index}>{describeChange(row.table_name, JSON.parse(row.content))}</strong>
        ))}
        {shift && <small>Visit to {shift}</small>}
        {supply && <small>{supply}</small>}
        <small>
          {isSetAside ? "After a delete by" : "From"} {name ?? "a former colleague"}. {reason(error)}
        </small>
      </div>
      <div className="row">
        <button onClick={() => attempt(device.dismissConflicts(write))}>Dismiss</button>
        <button onClick={() => attempt(applyAnyway())}>{isSetAside ? "Bring back" : "Apply anyway"}</button>
      </div>
    </article>
  );
}
