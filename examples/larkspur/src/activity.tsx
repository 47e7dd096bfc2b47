/** The conflicts that wait for a person, and where each of this phone's changes stands. */

import type { Conflict, OutboxItem } from "circlestore";
import { Inbox } from "lucide-react";

import { Empty } from "./parts";
import { useRows, useSession } from "./session";
import { describeChange, describeItem, reason, STATES } from "./words";

type Row = Conflict & { name: string | null };

const CONFLICTS = `
  SELECT conflicts.*, name FROM circlestore_conflicts AS conflicts LEFT JOIN circlestore_users ON id = author
  ORDER BY position DESC, audience DESC, ordinal`;

export function Activity() {
  const { device, attempt } = useSession();
  const conflicts = useRows<Row>(CONFLICTS);
  const outbox = useRows<OutboxItem>("SELECT * FROM circlestore_outbox ORDER BY seq DESC LIMIT 30");
  const writes = [...new Set(conflicts.map((conflict) => conflict.write))];
  return (
    <>
      <h1>Inbox</h1>
      {writes.map((write) => {
        const rows = conflicts.filter((conflict) => conflict.write === write);
        const { error, name } = rows.find((row) => row.error !== "AnotherPartLost") ?? rows[0];
        return (
          <article key={write} className="card list conflict" aria-label="Conflict">
            <div>
              {rows.map((row, index) => (
                <strong key={index}>{describeChange(row.table_name, JSON.parse(row.content))}</strong>
              ))}
              <small>
                From {name ?? "a former colleague"}. {reason(error)}
              </small>
            </div>
            <div className="row">
              <button onClick={() => attempt(device.dismissConflicts(write))}>Dismiss</button>
              <button onClick={() => attempt(device.restoreConflicts(write))}>
                {error === "ParentDeleted" ? "Bring back" : "Apply anyway"}
              </button>
            </div>
          </article>
        );
      })}
      {writes.length === 0 && <Empty icon={<Inbox />}>No conflicts need anyone's attention.</Empty>}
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
