/** Today's visits, which the whole agency sees. An open shift goes to whoever's claim reaches the log first. */

import { CalendarDays, Lock } from "lucide-react";
import { useState } from "react";

import { ALL_DRAFTS } from "./draft";
import { Empty, Search } from "./parts";
import { nameOf, PAGE, useRows, useSession } from "./session";
import { type VisitRow, Visit } from "./visit";

/** An agency has 30,000 visits a day, so each of these finds a page of them through an index. */
const ON_THE_DAY = "starts_at BETWEEN ?1 AND ?1 || ' 24'";
/** An earlier day's visit stays within reach while she has yet to finish it, or has a draft for it. */
const MINE = `SELECT id FROM visit WHERE carer = ?2 AND ${ON_THE_DAY}
  UNION SELECT id FROM visit WHERE carer = ?2 AND starts_at < ?1 AND status = 'planned'
  UNION SELECT visit FROM (${ALL_DRAFTS})`;
const CHOICES = {
  All: `${MINE} UNION SELECT * FROM (SELECT id FROM visit WHERE ${ON_THE_DAY} ORDER BY starts_at LIMIT ?3)`,
  Mine: MINE + " LIMIT ?3",
  // One that she has just claimed stays in sight.
  Open: `SELECT id FROM visit WHERE carer = ?2 AND status = 'planned' AND ${ON_THE_DAY} UNION SELECT * FROM (
           SELECT id FROM visit WHERE carer IS NULL AND status = 'planned' AND ${ON_THE_DAY} ORDER BY starts_at LIMIT ?3)`,
};
/** Any word of a name may start with the text. */
const BY_NAME = `
  SELECT visit.id FROM patient CROSS JOIN visit ON visit.patient = patient.id AND ${ON_THE_DAY}
  WHERE instr(lower(' ' || replace(name, '-', ' ')), lower(' ' || replace(?4, '-', ' '))) ORDER BY name COLLATE NOCASE LIMIT ?3`;

/** The team, and the name above its notes, both come from `care_team`, which only the office can write. */
const visitsAmong = (ids: string) => `
  SELECT visit.id, visit.patient, coalesce(care_team.name, patient.name) AS name, district,
         starts_at, substr(starts_at, 12) AS time, minutes, status,
         carer, coalesce(${nameOf("carer")}, carer) AS carer_name,
         (SELECT group_concat(name, ' and ' ORDER BY name)
          FROM (SELECT DISTINCT ${nameOf("nurse")} AS name FROM attendance WHERE attendance.visit = visit.id)) AS done_by,
         (SELECT id FROM circlestore_circles WHERE id = care_team.circle AND state = 'ready') AS team
  FROM visit CROSS JOIN patient ON patient.id = visit.patient LEFT JOIN care_team ON care_team.patient = visit.patient
  WHERE visit.id IN (${ids}) ORDER BY starts_at, name`;

export function Schedule() {
  const { device, attempt } = useSession();
  const [opened, setOpened] = useState<string>();
  const [choice, setChoice] = useState<keyof typeof CHOICES>("All");
  const [search, setSearch] = useState("");
  const [most, setMost] = useState(PAGE);
  const today = new Date();
  const day = today.toLocaleDateString("sv");
  const visits = useRows<VisitRow>(
    visitsAmong(search ? BY_NAME : CHOICES[choice]),
    day,
    device.user,
    most,
    ...(search ? [search] : []),
  );
  // A query of its own, since the visit may leave the list while its note is being typed.
  const [visit] = useRows<VisitRow>(visitsAmong("?"), opened ?? null);
  const claim = (id: string) =>
    attempt(device.execute("UPDATE visit SET carer = ? WHERE id = ? AND carer IS NULL", [device.user, id]));

  // Anyone can move a visit to another patient. The key keeps a half-typed note from going with it.
  if (visit) return <Visit key={visit.patient} visit={visit} close={() => setOpened(undefined)} />;
  return (
    <>
      <h1>
        Today{" "}
        <small>
          {today.toLocaleDateString(undefined, { weekday: "long", day: "numeric", month: "long" })}
        </small>
      </h1>
      <div className="row filters">
        <Search label="Find a patient" value={search} onChange={setSearch} />
        <select
          aria-label="Which visits"
          value={choice}
          disabled={search !== ""}
          onChange={(event) => setChoice(event.target.value as typeof choice)}
        >
          {Object.keys(CHOICES).map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
      </div>
      {visits.map(({ id, name, district, starts_at, time, minutes, carer, carer_name, status, team }) => (
        <article
          key={id}
          className={`card row ${carer === device.user ? "mine" : ""}`}
          aria-label={`${time} ${name}`}
        >
          <button className="row grow plain" onClick={() => setOpened(id)}>
            <time>{time}</time>
            <span className="grow">
              <strong>
                {name} {!team && <Lock size={13} aria-label="You are not on the care team" />}
              </strong>
              <small>
                {!starts_at.startsWith(day) && `${starts_at.slice(0, 10)} · `}
                {district} · {minutes} min
              </small>
            </span>
          </button>
          {status !== "planned" ? (
            <span className={`chip ${status}`}>{status === "done" ? "Done" : "Missed"}</span>
          ) : carer ? (
            <span className="chip">{carer === device.user ? "You" : carer_name}</span>
          ) : (
            <button className="primary" onClick={() => claim(id)}>
              Claim
            </button>
          )}
        </article>
      ))}
      {visits.length >= most && <button onClick={() => setMost(most + PAGE)}>Show more</button>}
      {visits.length === 0 && <Empty icon={<CalendarDays />}>No such visits are planned for today.</Empty>}
    </>
  );
}
