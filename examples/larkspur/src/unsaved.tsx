/** Work that is on this phone alone, and will not reach anyone unless the nurse acts. */

import type { CirclestoreError, OutboxItem } from "circlestore";

import { ALL_DRAFTS, dropDraft } from "./draft";
import { Photo } from "./photo";
import { sendAgain } from "./resending";
import { useRows, useSession } from "./session";
import { useSubjects } from "./subjects";
import { describeItem, explain, reason, STATES } from "./words";

/** These stay in the outbox until they are dismissed. */
export const UNSAVED = "(kind = 'write' AND state IN ('rejected', 'unknown'))";

/** A row of the outbox. */
type Item = OutboxItem & { handover: "pending" | "saved" | "refused" | null };

const itemsWhere = (condition: string) => `SELECT * FROM circlestore_outbox WHERE ${condition} ORDER BY seq`;

interface Draft {
  circle: string;
  visit: string;
  body: string | null;
  photo: string | null;
}

/** Those that no visit's screen shows, since their team or their visit has left this phone. */
const STRANDED_DRAFTS = `
  SELECT * FROM (${ALL_DRAFTS}) AS draft
  WHERE draft.visit NOT IN (SELECT id FROM visit) OR draft.circle NOT IN (SELECT id FROM circlestore_circles)`;
const DISCARDING = "This phone may have the only copy. Discard it?";

export function Unsaved() {
  return (
    <>
      <Refused />
      <StrandedDrafts />
    </>
  );
}

function Refused() {
  const session = useSession();
  const { device, attempt } = session;
  const subjectOf = useSubjects();
  const teams = useRows<{ id: string }>("SELECT id FROM circlestore_circles");
  const isBack = (item: OutboxItem) => teams.some(({ id }) => item.content.includes(id));
  const discard = (id: string) => confirm(DISCARDING) && attempt(device.dismiss(id));
  return useRows<Item>(itemsWhere(UNSAVED)).map((item) => (
    <article key={item.id} className="card list conflict" aria-label="Not saved">
      <Unsent item={item} subject={subjectOf(item.id)} />
      <small>
        {STATES[item.state]}. {item.error && reason(item.error)}{" "}
        {item.error !== "AccessLost"
          ? "Hand it to a colleague on the team."
          : isBack(item)
            ? "You are back on it, so send it again."
            : item.handover === "saved"
              ? "It has been handed over to the team, whose manager can add it to the records."
              : "Hand it to a colleague on the team, or send it again once you are back on it."}
      </small>
      <div className="row">
        <button onClick={() => discard(item.id)}>Discard</button>
        {item.state === "rejected" && (
          <button onClick={() => attempt(sendAgain(session, item))}>Send again</button>
        )}
      </div>
    </article>
  ));
}

const describeDraft = ({ body, photo }: Draft) => `Draft: “${body ?? ""}”${photo ? ", with a photo" : ""}`;

function StrandedDrafts() {
  const { device, attempt } = useSession();
  const subjectOf = useSubjects();
  async function discard({ circle, visit, photo }: Draft) {
    await device.transaction((it) => dropDraft(it, circle, visit));
    if (photo) await device.discardFile(photo);
  }
  return useRows<Draft>(STRANDED_DRAFTS).map((draft) => (
    <article key={draft.circle + draft.visit} className="card list conflict" aria-label="Draft">
      <Work text={describeDraft(draft)} subject={subjectOf(draft.visit)} photo={draft.photo} />
      <button onClick={() => confirm(DISCARDING) && attempt(discard(draft))}>Discard</button>
    </article>
  ));
}

/** The office has revoked this phone, so what it had not sent is on no other. */
export function SignedOut({ startOver }: { startOver(): Promise<void> }) {
  const items = useRows<Item>(itemsWhere(`state = 'pending' OR ${UNSAVED}`));
  const drafts = useRows<Draft>(ALL_DRAFTS);
  const subjectOf = useSubjects();
  const line = (text: string, work: string) => [text, subjectOf(work)].filter(Boolean).join(" · ");
  const question = [
    "Erase all that is left of Larkspur on this phone? Ask the office first.",
    ...items.map((item) => line(describeItem(item), item.id)),
    ...drafts.map((draft) => line(describeDraft(draft), draft.visit)),
  ];
  return (
    <>
      <p role="alert">The office has signed this phone out.</p>
      {items.length > 0 && (
        <article className="card list conflict" aria-label="Not saved">
          <strong>
            {items.every((item) => item.handover === "saved")
              ? "These have been handed over, and wait for a manager or the office."
              : "These never reached the team. Hand them to a colleague."}
          </strong>
          {items.map((item) => (
            <Unsent key={item.id} item={item} subject={subjectOf(item.id)} />
          ))}
        </article>
      )}
      <StrandedDrafts />
      <button onClick={() => confirm(question.join("\n")) && startOver()}>Set this phone up again</button>
    </>
  );
}

/** The phone cannot show its records for now, as while it is suspended. */
export function Unreadable({ error }: { error: CirclestoreError }) {
  const { length } = useRows("SELECT id FROM circlestore_outbox WHERE state = 'pending'");
  return (
    <>
      <p role="alert">{explain(error)}</p>
      {length > 0 && (
        <p>{`Keep this phone. It holds ${length} ${length > 1 ? "changes" : "change"} that nobody else has yet.`}</p>
      )}
    </>
  );
}

/** The browser has cleared the app's storage. What is pending lasts only as long as this page. */
export function Cleared({ startOver }: { startOver(): Promise<void> }) {
  const { attempt } = useSession();
  const items = useRows<OutboxItem>(itemsWhere(`state = 'pending' OR ${UNSAVED}`));
  const subjectOf = useSubjects();
  const mayStartOver = () => items.length === 0 || confirm("The changes listed here will be lost. Go on?");
  return (
    <article className="card list conflict" aria-label="Storage cleared">
      <strong>This browser has cleared Larkspur's storage, so nothing new can be recorded.</strong>
      {items.length > 0 && <small>Keep this page open and go online, or hand these to a colleague.</small>}
      {items.map((item) => (
        <Unsent key={item.id} item={item} subject={subjectOf(item.id)} />
      ))}
      <button onClick={() => mayStartOver() && attempt(startOver())}>Set this phone up again</button>
    </article>
  );
}

function Unsent({ item, subject }: { item: OutboxItem; subject: string | null }) {
  const changes: { content: { photo?: string } }[] = item.kind === "write" ? JSON.parse(item.content) : [];
  return (
    <Work
      text={describeItem(item)}
      subject={subject}
      photo={changes.map((it) => it.content.photo).find(Boolean)}
    />
  );
}

function Work({ text, subject, photo }: { text: string; subject: string | null; photo?: string | null }) {
  const { attempt } = useSession();
  const lines = [text, subject];
  return (
    <div className="row">
      <span className="grow">
        <strong>{lines[0]}</strong>
        <small>{lines[1]}</small>
        {photo && <Photo file={photo} />}
      </span>
      <button onClick={() => attempt(navigator.clipboard.writeText(lines.join("\n")))}>Copy</button>
    </div>
  );
}
