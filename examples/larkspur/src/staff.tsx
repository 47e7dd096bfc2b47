/** For the office: who works here, on which phones, and what to do when one is lost. */

import type { Invitation } from "circlestore";
import { Smartphone } from "lucide-react";
import { useState } from "react";

import { Code } from "./code";
import { Avatar, Entry, Search } from "./parts";
import { afterNamesWith, PAGE, useRows, useSession } from "./session";

interface Colleague {
  id: string;
  name: string;
  admin: number;
  /** 0 once every phone of hers has been signed out. A replacement code still brings her back. */
  has_phone: number;
}

type Whom = { users?: string[]; devices?: string[] };

const STAFF = `
  SELECT * FROM (SELECT id, name, admin, 1 AS has_phone FROM circlestore_users
                 UNION ALL SELECT id, name, 0, 0 FROM circlestore_former_users)
  WHERE name COLLATE NOCASE BETWEEN ? AND ? ORDER BY has_phone DESC, name LIMIT ${PAGE}`;

/** The patients whose records nobody else can read. */
const HERS_ALONE = `
  SELECT care_team.name FROM circlestore_members AS hers CROSS JOIN care_team ON circle = hers.audience
  WHERE hers.user = ?1
    AND NOT EXISTS (SELECT 1 FROM circlestore_members WHERE audience = hers.audience AND user != ?1)`;

export function Staff() {
  const { device, attempt } = useSession();
  const [search, setSearch] = useState("");
  const [opened, setOpened] = useState<string>();
  const [invitation, setInvitation] = useState<Invitation>();
  const staff = useRows<Colleague>(STAFF, search, afterNamesWith(search));
  return (
    <>
      <div className="card list">
        <Entry action={(field) => attempt(device.invite(field("name")).then(setInvitation))}>
          <input name="name" aria-label="New colleague" placeholder="New colleague's name" required />
          <button>Invite</button>
        </Entry>
        <Code invitation={invitation}>It works once. Keep it secret until then.</Code>
      </div>
      <Search label="Find a colleague" value={search} onChange={setSearch} />
      {staff.map((person) => (
        <article key={person.id} className="card list" aria-label={person.name}>
          <button
            className="row plain"
            onClick={() => setOpened(opened === person.id ? undefined : person.id)}
          >
            <Avatar name={person.name} />
            <span className="grow">
              <strong>{person.name}</strong>
              <small>{person.admin ? "Office" : person.has_phone ? "Caregiver" : "Signed out"}</small>
            </span>
          </button>
          {opened === person.id && <Details {...person} />}
        </article>
      ))}
    </>
  );
}

function Details({ id, name, admin, has_phone }: Colleague) {
  const { device, attempt } = useSession();
  const [replacement, setReplacement] = useState<Invitation>();
  const phones = useRows<{ id: string }>(
    "SELECT id FROM circlestore_devices WHERE user = ? ORDER BY joined",
    id,
  );
  async function askAndRevoke(question: string, whom: Whom) {
    const takesEveryPhone = whom.users || phones.length === 1;
    const patients = takesEveryPhone ? await device.query<{ name: string }>(HERS_ALONE, [id]) : [];
    const warning =
      `Only ${name} can read the notes of ${patients.map((patient) => patient.name).join(", ")}. ` +
      `They will be lost to the agency, unless ${name} adds a colleague to each team first. `;
    if (confirm(patients.length > 0 ? warning + question : question)) await device.revoke(whom);
  }
  const revoke = (question: string, whom: Whom) => attempt(askAndRevoke(question, whom));
  return (
    <>
      {phones.map((phone) => (
        <div key={phone.id} className="row">
          <Smartphone size={18} />
          <small className="grow">
            {phone.id === device.id ? "This phone" : `Phone ${phone.id.slice(0, 6)}`}
          </small>
          <button onClick={() => revoke("Sign this phone out, and erase it?", { devices: [phone.id] })}>
            Sign out
          </button>
        </div>
      ))}
      <div className="entry">
        {id !== device.user && (
          <button onClick={() => attempt(device.inviteReplacement(id).then(setReplacement))}>
            Lost every phone
          </button>
        )}
        {!!has_phone && (
          <>
            <button onClick={() => attempt(device.setAdmin(id, !admin))}>
              {admin ? "Stand down" : "Appoint to the office"}
            </button>
            <button onClick={() => revoke(`End all of ${name}'s access?`, { users: [id] })}>Has left</button>
          </>
        )}
      </div>
      <Code invitation={replacement}>
        Using it signs the old phones out. Each care team's manager then has to confirm the new one.
      </Code>
    </>
  );
}
