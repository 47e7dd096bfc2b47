/** Work that is on this phone alone, and will not reach anyone unless the nurse acts. */

import type { OutboxItem } from "circlestore";

import { useRows, useSession, visitName } from "./session";
import { describeItem, reason, STATES } from "./words";

/** These stay in the outbox until they are dismissed. */
export const UNSAVED = "(kind = 'write' AND state IN ('rejected', 'unknown'))";

type Item = OutboxItem & { visit: string | null };

const itemsWhere = (condition: string) => `
  SELECT item.*, ${visitName("(SELECT atom FROM json_tree(item.content) WHERE key = 'visit')")} AS visit
  FROM circlestore_outbox AS item WHERE ${condition} ORDER BY seq`;

export function Unsaved() {
  const { device, attempt } = useSession();
  const discard = (id: string) =>
    confirm("This phone may have the only copy. Discard it?") && attempt(device.dismiss(id));
  return useRows<Item>(itemsWhere(UNSAVED)).map((item) => (
    <article key={item.id} className="card list conflict" aria-label="Not saved">
      <Handover item={item} />
      <small>
        {STATES[item.state]}. {item.error && reason(item.error)} Hand it to a colleague on the team
        {item.error === "AccessLost" && ", or send it again once you are back on it"}.
      </small>
      <div className="row">
        <button onClick={() => discard(item.id)}>Discard</button>
        {item.state === "rejected" && (
          <button onClick={() => attempt(device.retry(item.id))}>Send again</button>
        )}
      </div>
    </article>
  ));
}

/** The browser has cleared the app's storage. What is pending lasts only as long as this page. */
export function Cleared({ startOver }: { startOver(): Promise<void> }) {
  const { attempt } = useSession();
  const items = useRows<Item>(itemsWhere(`state = 'pending' OR ${UNSAVED}`));
  const mayStartOver = () => items.length === 0 || confirm("The changes listed here will be lost. Go on?");
  return (
    <article className="card list conflict" aria-label="Storage cleared">
      <strong>This browser has cleared Larkspur's storage, so nothing new can be recorded.</strong>
      {items.length > 0 && <small>Keep this page open and go online, or hand these to a colleague.</small>}
      {items.map((item) => (
        <Handover key={item.id} item={item} />
      ))}
      <button onClick={() => mayStartOver() && attempt(startOver())}>Set this phone up again</button>
    </article>
  );
}

function Handover({ item }: { item: Item }) {
  const { attempt } = useSession();
  const lines = [describeItem(item), item.visit && `Visit to ${item.visit}`];
  return (
    <div className="row">
      <span className="grow">
        <strong>{lines[0]}</strong>
        <small>{lines[1]}</small>
      </span>
      <button onClick={() => attempt(navigator.clipboard.writeText(lines.join("\n")))}>Copy</button>
    </div>
  );
}
