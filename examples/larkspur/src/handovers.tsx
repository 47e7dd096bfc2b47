/** Work that a colleague could no longer send, because she had left the team or her phone was signed out. */

import { Photo } from "./photo";
import { nameOf, useRows, useSession, visitName } from "./session";
import { describeChanges } from "./words";

/** Those that this person decides: her teams' if she manages them, and the store's, which only the office is sent. */
export const HERS_TO_DECIDE = `circlestore_handovers AS handover WHERE audience IN (
  SELECT audience FROM circlestore_members WHERE user = circlestore_user() AND role IN ('manager', 'admin'))`;

const valueOf = (column: string) => `(SELECT atom FROM json_tree(handover.content) WHERE key = '${column}')`;
const HANDOVERS = `
  SELECT id, content, ${nameOf("author")} AS name, ${valueOf("photo")} AS photo, ${visitName(valueOf("visit"))} AS shift
  FROM ${HERS_TO_DECIDE}`;
const DISMISSING = "It will not be added to the records. Dismiss it?";

interface Handover {
  id: string;
  content: string;
  name: string | null;
  photo: string | null;
  shift: string | null;
}

export function Handovers() {
  const { device, attempt } = useSession();
  return useRows<Handover>(HANDOVERS).map(({ id, content, name, photo, shift }) => (
    <article key={id} className="card list conflict" aria-label="Handed over">
      <div>
        <strong>{describeChanges(content)}</strong>
        {shift && <small>Visit to {shift}</small>}
        <small>From {name ?? "a former colleague"}, who could no longer send it.</small>
        {photo && <Photo file={photo} />}
      </div>
      <div className="row">
        <button onClick={() => confirm(DISMISSING) && attempt(device.dismissHandover(id))}>Dismiss</button>
        <button onClick={() => attempt(device.acceptHandover(id))}>Add to the records</button>
      </div>
    </article>
  ));
}
