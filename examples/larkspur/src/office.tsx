/** The admins' screen: staff and their phones, care teams, and what keeps the office itself from being locked out. */

import type { Invitation } from "circlestore";
import { useState } from "react";

import { Code } from "./code";
import { Entry, Search } from "./parts";
import { afterNamesWith, nameOf, PAGE, useRows, useSession } from "./session";
import { Staff } from "./staff";
import { Team } from "./team";

const TEAMS = `
  SELECT circle AS id, name FROM care_team WHERE name COLLATE NOCASE BETWEEN ? AND ?
  ORDER BY name COLLATE NOCASE LIMIT 5`;
const WITHOUT_TEAM = `
  SELECT id, name, mrn FROM patient
  WHERE name COLLATE NOCASE BETWEEN ? AND ? AND id NOT IN (SELECT patient FROM care_team)
  ORDER BY name COLLATE NOCASE LIMIT ${PAGE}`;
const PROPOSALS = `SELECT id, proposer, ${nameOf("proposer")} AS name, kind, content FROM circlestore_proposals`;

const PARTS = { Staff, "Care teams": AllTeams, Safety };

export function Office() {
  const [shown, show] = useState<keyof typeof PARTS>("Staff");
  const Part = PARTS[shown];
  return (
    <>
      <h1>Office</h1>
      <div className="row filters">
        {(Object.keys(PARTS) as (typeof shown)[]).map((name) => (
          <button key={name} className={name === shown ? "primary" : ""} onClick={() => show(name)}>
            {name}
          </button>
        ))}
      </div>
      <Part />
    </>
  );
}

function AllTeams() {
  const { device, attempt } = useSession();
  const [search, setSearch] = useState("");
  const names = [search, afterNamesWith(search)];
  const teams = useRows<{ id: string; name: string }>(TEAMS, ...names);
  const patients = useRows<{ id: string; name: string; mrn: string }>(WITHOUT_TEAM, ...names);
  // The office makes the circle itself, and so never has to pick one out by its name.
  async function start(patient: string) {
    const { name } = patients.find(({ id }) => id === patient)!;
    const circle = await device.createCircle(name);
    await device.execute("INSERT INTO care_team (patient, name, circle) VALUES (?, ?, ?)", [
      patient,
      name,
      circle,
    ]);
    setSearch(name);
  }
  return (
    <>
      <Search label="Find by name" value={search} onChange={setSearch} />
      {patients.length > 0 && (
        <section>
          <h2>Start a team</h2>
          <div className="card list">
            <Entry action={(field) => attempt(start(field("patient")))}>
              <select name="patient" aria-label="Patient" required>
                {patients.map(({ id, name, mrn }) => (
                  <option key={id} value={id}>
                    {name} · {mrn}
                  </option>
                ))}
              </select>
              <button>Start</button>
            </Entry>
          </div>
        </section>
      )}
      {teams.map((team) => (
        <Team key={team.id} {...team} />
      ))}
    </>
  );
}

const suspends = (content: string) => "suspended" in JSON.parse(content);

function Safety() {
  const { device, attempt } = useSession();
  const [paperKey, setPaperKey] = useState<Invitation>();
  const proposals = useRows<{ id: number; proposer: string; name: string; kind: string; content: string }>(
    PROPOSALS,
  );
  return (
    <>
      {proposals.map(({ id, proposer, name, kind, content }) => (
        <article key={id} className="card row conflict" aria-label="Proposal">
          <span className="grow">
            <strong>
              {name} {suspends(content) ? "has suspended" : `asks for a second admin's consent (${kind})`}
            </strong>
            <Named text={content} />
          </span>
          {suspends(content) ? (
            <>
              <button onClick={() => attempt(device.retractProposal(id))}>Reinstate</button>
              <button onClick={() => attempt(device.consentTo(id))}>Erase for good</button>
            </>
          ) : proposer === device.user ? (
            <button onClick={() => attempt(device.retractProposal(id))}>Take back</button>
          ) : (
            <button onClick={() => attempt(device.consentTo(id))}>Consent</button>
          )}
        </article>
      ))}
      <h2>If you lose every phone</h2>
      <div className="card list">
        <button onClick={() => attempt(device.paperKey().then(setPaperKey))}>Make a paper key</button>
        <Code invitation={paperKey}>Print it and lock it away. Whoever has it can act as you.</Code>
      </div>
    </>
  );
}

/** A proposal's content, and the names of the people whom it mentions. */
function Named({ text }: { text: string }) {
  const people = useRows<{ name: string }>(
    `SELECT name FROM circlestore_users WHERE id IN (SELECT atom FROM json_tree(?1))
       OR id IN (SELECT user FROM circlestore_devices WHERE id IN (SELECT atom FROM json_tree(?1)))`,
    text,
  );
  return <small title={text}>{people.map(({ name }) => name).join(", ") || text}</small>;
}
