/** One care team: who is on it, and who is waiting to be. */

import { useState } from "react";

import { Avatar, Entry, Search } from "./parts";
import { afterNamesWith, PAGE, useRows, useSession } from "./session";

interface Person {
  id: string;
  name: string;
  role: string;
}

const PEOPLE = `
  SELECT user AS id, name, role FROM circlestore_members WHERE audience = ?1
    AND user NOT IN (SELECT user FROM circlestore_waiting WHERE circle = ?1)
  UNION ALL
  SELECT user, name, iif(reason = 'keys-changed', 'has a new phone', 'invited')
  FROM circlestore_waiting WHERE circle = ?1
  ORDER BY name`;
/** Someone who has been invited can be added before she joins. */
const OTHERS = `
  SELECT * FROM (SELECT id, name FROM circlestore_users
                 UNION ALL SELECT user, name FROM circlestore_codes WHERE kind = 'invite')
  WHERE name COLLATE NOCASE BETWEEN ?2 AND ?3
    AND id NOT IN (SELECT user FROM circlestore_members WHERE audience = ?1
                   UNION ALL SELECT user FROM circlestore_waiting WHERE circle = ?1)
  ORDER BY name LIMIT ${PAGE}`;

export function Team({ id, name }: { id: string; name: string }) {
  const { device, me, attempt } = useSession();
  const [isAdding, setAdding] = useState(false);
  const people = useRows<Person>(PEOPLE, id);
  const manages = people.some((person) => person.id === device.user && person.role === "manager");
  // The office can take anyone off a team, but only the team's own manager can let someone in.
  const mayRemove = (person: Person) =>
    person.role !== "custodian" && (manages || !!me.admin || person.id === device.user);
  const remove = (person: Person) =>
    confirm(`Take ${person.id === device.user ? "yourself" : person.name} off the care team of ${name}?`) &&
    attempt(device.removeMembers(id, [person.id]));
  return (
    <section aria-label={name}>
      <h2>{name}</h2>
      <div className="card list">
        {people.map((person) => (
          <div key={person.id} className="row" role="group" aria-label={person.name}>
            <Avatar name={person.name} />
            <span className="grow">
              <strong>{person.name}</strong>
              <small>{person.role}</small>
            </span>
            {manages && person.role === "invited" && <Pass user={person.id} />}
            {mayRemove(person) && (
              <button onClick={() => remove(person)}>{person.id === device.user ? "Leave" : "Remove"}</button>
            )}
          </div>
        ))}
        {manages && !isAdding && <button onClick={() => setAdding(true)}>Add a colleague</button>}
        {manages && isAdding && <Adding team={id} />}
      </div>
    </section>
  );
}

/** The office knows every invite, so a new colleague also needs this, from the team's own manager. */
function Pass({ user }: { user: string }) {
  const { device, attempt } = useSession();
  const [pass, setPass] = useState<string>();
  if (!pass) return <button onClick={() => attempt(device.passFor(user).then(setPass))}>Show pass</button>;
  return <input readOnly aria-label="Pass" value={pass} onFocus={(event) => event.target.select()} />;
}

function Adding({ team }: { team: string }) {
  const { device, attempt } = useSession();
  const [search, setSearch] = useState("");
  const others = useRows<Omit<Person, "role">>(OTHERS, team, search, afterNamesWith(search));
  const add = (user: string, role: string) =>
    device.addMembers(team, [user], { manager: role === "manager" });
  return (
    <>
      <Search label="Find someone" value={search} onChange={setSearch} />
      <Entry action={(field) => attempt(add(field("user"), field("role")))}>
        <select name="user" aria-label="Colleague" required>
          {others.map((person) => (
            <option key={person.id} value={person.id}>
              {person.name}
            </option>
          ))}
        </select>
        <button>Add</button>
        <button name="role" value="manager">
          As manager
        </button>
      </Entry>
    </>
  );
}
