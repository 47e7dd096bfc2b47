/** The user's care teams, the colleagues whom she must take back into them, and her own phones. */

import type { Invitation } from "circlestore";
import { Users } from "lucide-react";
import { useState } from "react";

import { Code } from "./code";
import { Empty, Entry, Search } from "./parts";
import { afterNamesWith, PAGE, useRows, useSession } from "./session";
import { Team } from "./team";

/** A circle that the office has not named in `care_team` is no care team, whatever it calls itself. */
const TEAMS = `
  SELECT id, care_team.name FROM circlestore_circles CROSS JOIN care_team ON id = circle
  WHERE care_team.name COLLATE NOCASE BETWEEN ? AND ? ORDER BY care_team.name LIMIT ${PAGE}`;
const RETURNING = `
  SELECT DISTINCT waiting.user AS id, waiting.name FROM circlestore_waiting AS waiting
  CROSS JOIN circlestore_members AS member ON audience = circle AND member.user = ? AND member.role IN ('manager', 'admin')
  WHERE reason = 'keys-changed'`;
const NEEDS_PASS = `SELECT 1 FROM circlestore_waiting WHERE user = ? AND reason = 'pass'`;

export function Teams() {
  const { device, me } = useSession();
  const [search, setSearch] = useState("");
  const teams = useRows<{ id: string; name: string }>(TEAMS, search, afterNamesWith(search));
  const returning = useRows<{ id: string; name: string }>(RETURNING, device.user);
  const needsPass = useRows(NEEDS_PASS, device.user).length > 0;
  return (
    <>
      <h1>Care teams</h1>
      {returning.map((person) => (
        <Returning key={person.id} {...person} />
      ))}
      {needsPass && <Entering />}
      {me.safety_number && (
        <p className="card">
          Your safety number is <strong aria-label="Your safety number">{me.safety_number}</strong>
          <small>Read it out to each team's manager, who can then take you back.</small>
        </p>
      )}
      {(teams.length === PAGE || search) && (
        <Search label="Find a team" value={search} onChange={setSearch} />
      )}
      {teams.map((team) => (
        <Team key={team.id} {...team} />
      ))}
      {teams.length === 0 && <Empty icon={<Users />}>You are on no such care team.</Empty>}
      <OwnPhones />
    </>
  );
}

function Entering() {
  const { device, attempt } = useSession();
  return (
    <article className="card list" aria-label="A care team is waiting for you">
      <p>A manager has put you on a care team. Ask that manager for your pass.</p>
      <Entry action={(field) => attempt(device.enterWith(field("pass")))}>
        <input name="pass" aria-label="Your pass" placeholder="Your pass" required />
        <button>Enter</button>
      </Entry>
    </article>
  );
}

/** The office could have used the replacement code itself, so the manager must hear the number from its owner. */
function Returning({ id, name }: { id: string; name: string }) {
  const { device, attempt } = useSession();
  return (
    <article className="card list conflict" aria-label={`${name} has a new phone`}>
      <div>
        <strong>{name} has a new phone</strong>
        <small>
          Call them, and type the safety number that they read out. They then return to all your teams.
        </small>
      </div>
      <Entry action={(field) => attempt(device.confirmUser(id, { safetyNumber: field("number") }))}>
        <input name="number" aria-label="Safety number" placeholder="Safety number" required />
        <button>Confirm</button>
      </Entry>
    </article>
  );
}

function OwnPhones() {
  const { device, attempt } = useSession();
  const [invitation, setInvitation] = useState<Invitation>();
  return (
    <section>
      <h2>Another phone</h2>
      <div className="card list">
        <button onClick={() => attempt(device.link().then(setInvitation))}>Link another phone of mine</button>
        <Code invitation={invitation}>It works once. Keep it secret until then.</Code>
      </div>
    </section>
  );
}
