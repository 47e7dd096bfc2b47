/** Work that is on this phone alone, and will not reach anyone unless the nurse acts. */

import { CirclestoreError, type OutboxItem } from "circlestore";

import { recordInNotes } from "./doses";
import { ALL_DRAFTS, dropDraft } from "./draft";
import { Photo } from "./photo";
import { useRows, useSession, visitName } from "./session";
import { describeItem, explain, reason, STATES } from "./words";

/** These stay in the outbox until they are dismissed. */
export const UNSAVED = "(kind = 'write' AND state IN ('rejected', 'unknown'))";

type Item = OutboxItem & { visit: string | null };

const itemsWhere = (condition: string) => `
  SELECT item.*, ${visitName("(SELECT atom FROM json_tree(item.content) WHERE key = 'visit')")} AS visit
  FROM circlestore_outbox AS item WHERE ${condition} ORDER BY seq`;

interface Draft {
  circle: string;
  visit: string;
  body: string | null;
  photo: string | null;
  shift: string | null;
}

/** Those that no visit's screen shows, since their team or their visit has left this phone. */
const STRANDED_DRAFTS = `
  SELECT draft.*, ${visitName("draft.visit")} AS shift FROM (${ALL_DRAFTS}) AS draft
  WHERE shift IS NULL OR draft.circle NOT IN (SELECT id FROM circlestore_circles)`;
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
  const { device, me, attempt } = useSession();
  async function sendAgain({ id, content }: Item) {
    try {
      await device.retry(id);
    } catch (error) {
      const [change] = JSON.parse(content);
      if (change?.table !== "dose" || !(error instanceof CirclestoreError && error.name === "UniqueTaken"))
        throw error;
      // A colleague has given the same dose meanwhile.
      await recordInNotes(device, {
        write: id,
        team: change.audience,
        nurse: me.name,
        isSecond: true,
        content: change.content,
      });
      await device.dismiss(id);
      throw "Given twice: a colleague has given that dose too. It is now in the team's notes.";
    }
  }
  const discard = (id: string) => confirm(DISCARDING) && attempt(device.dismiss(id));
  return useRows<Item>(itemsWhere(UNSAVED)).map((item) => (
    <article key={item.id} className="card list conflict" aria-label="Not saved">
      <Handover item={item} />
      <small>
        {STATES[item.state]}. {item.error && reason(item.error)} Hand it to a colleague on the team
        {item.error === "AccessLost" && ", or send it again once you are back on it"}.
      </small>
      <div className="row">
        <button onClick={() => discard(item.id)}>Discard</button>
        {item.state === "rejected" && <button onClick={() => attempt(sendAgain(item))}>Send again</button>}
      </div>
    </article>
  ));
}

function StrandedDrafts() {
  const { device, attempt } = useSession();
  return useRows<Draft>(STRANDED_DRAFTS).map(({ circle, visit, body, photo, shift }) => (
    <article key={circle + visit} className="card list conflict" aria-label="Draft">
      <Work text={`Draft: “${body ?? ""}”`} shift={shift} photo={photo} />
      <button
        onClick={() =>
          confirm(DISCARDING) && attempt(device.transaction((it) => dropDraft(it, circle, visit)))
        }
      >
        Discard
      </button>
    </article>
  ));
}

/** The office has revoked this phone, so what it had not sent is on no other. */
export function SignedOut({ startOver }: { startOver(): Promise<void> }) {
  const items = useRows<Item>(itemsWhere(`state = 'pending' OR ${UNSAVED}`));
  const question = [
    "Erase all that is left of Larkspur on this phone? Ask the office first.",
    ...items.map(describeItem),
  ];
  return (
    <>
      <p role="alert">The office has signed this phone out.</p>
      {items.length > 0 && (
        <article className="card list conflict" aria-label="Not saved">
          <strong>These never reached the team. Hand them to a colleague.</strong>
          {items.map((item) => (
            <Handover key={item.id} item={item} />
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
  const changes: { content: { photo?: string } }[] = item.kind === "write" ? JSON.parse(item.content) : [];
  return (
    <Work
      text={describeItem(item)}
      shift={item.visit}
      photo={changes.map((it) => it.content.photo).find(Boolean)}
    />
  );
}

function Work({ text, shift, photo }: { text: string; shift: string | null; photo?: string | null }) {
  const { attempt } = useSession();
  const lines = [text, shift && `Visit to ${shift}`];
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
