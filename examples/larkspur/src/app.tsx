/** The frame around the screens: who is signed in, the offline switch, notices and the tabs. */

import type { Device } from "circlestore";
import { useConnection, useQuery } from "circlestore/react";
import { Building2, CalendarDays, Inbox, Package, Users } from "lucide-react";
import { useEffect, useRef, useState } from "react";

import { Activity, HER_LOSSES, INBOX_SIZE } from "./activity";
import { useKeptKinds } from "./finished";
import { Office } from "./office";
import { Avatar, Progress, shareOf } from "./parts";
import { usePendingPhotos } from "./photo";
import { Schedule } from "./schedule";
import { type Session, SessionContext } from "./session";
import { useKeptSubjects } from "./subjects";
import { Supplies } from "./supplies";
import { Teams } from "./teams";
import { Cleared, SignedOut, Unreadable, UNSAVED } from "./unsaved";
import { explain, reason } from "./words";

const SCREENS = [
  { name: "Today", Icon: CalendarDays, Screen: Schedule },
  { name: "Supplies", Icon: Package, Screen: Supplies },
  { name: "Teams", Icon: Users, Screen: Teams },
  { name: "Inbox", Icon: Inbox, Screen: Activity },
  { name: "Office", Icon: Building2, Screen: Office },
];
const NOTICE_MS = 7000;
const COUNTS = `SELECT (SELECT count(*) FROM circlestore_outbox WHERE state = 'pending') AS pending,
                       (SELECT count(*) FROM circlestore_outbox WHERE ${UNSAVED}) AS unsaved, ${INBOX_SIZE} AS inbox,
                       ${HER_LOSSES} AS lost`;
const NOBODY = { name: "", admin: 0, safety_number: null };

interface Props {
  device: Device;
  setOnline(online: boolean): Promise<void>;
  /** Erases this phone's device, so that it can join again. */
  startOver(): Promise<void>;
}

export function App({ device, setOnline, startOver }: Props) {
  const [isCleared, setCleared] = useState(false);
  const [tab, setTab] = useState({ screen: SCREENS[0], visits: 0 });
  const [notice, setNotice] = useState<string>();
  const [actions, setActions] = useState(0);
  const [shares, setShares] = useState<Record<string, number>>({});
  const left = useRef(new Set<string>());
  const connection = useConnection(device);
  const user = useQuery<Session["me"]>(
    device,
    "SELECT name, admin, safety_number FROM circlestore_users WHERE id = ?",
    [device.user],
  );
  const overview = useQuery<{ pending: number; unsaved: number; inbox: number; lost: number }>(
    device,
    COUNTS,
  );
  const [counts] = overview.rows;
  const photos = usePendingPhotos(device, `${actions} ${counts?.pending}`);
  useKeptSubjects(device);
  useKeptKinds(device);
  const loading = useQuery<{ id: string; name: string | null }>(
    device,
    "SELECT id, name FROM circlestore_circles WHERE state = 'reloading'",
  ).rows;

  useEffect(
    () =>
      device.subscribe((event) => {
        const load = shareOf(event);
        if (load && load.audience !== "store")
          setShares((shares) => ({ ...shares, [load.audience]: load.share }));
        if (event.type === "outbox" && event.error && !["pending", "saved"].includes(event.state))
          setNotice(`${event.state === "unknown" ? "Unsure" : "Not applied"}. ${reason(event.error)}`);
        if (event.type === "trouble" && event.error.name === "StorageCleared") setCleared(true);
        if (event.type === "deviceAdded")
          setNotice("Another phone has been linked to you. If it is not yours, tell the office now.");
        if (event.type === "accessLost") {
          left.current.add(event.audience);
          setNotice(
            "You have left a care team. Its records are gone from this phone, and safe with the team.",
          );
        }
        if (event.type === "circle" && event.state === "ready" && left.current.delete(event.id))
          setNotice("You were taken off a care team, and are now back on it.");
      }),
    [device],
  );
  useEffect(() => {
    const timer = setTimeout(() => setNotice(undefined), NOTICE_MS);
    return () => clearTimeout(timer);
  }, [notice]);

  useEffect(() => {
    if (actions === 0) return;
    const hold = (event: Event) => event.preventDefault();
    addEventListener("beforeunload", hold);
    return () => removeEventListener("beforeunload", hold);
  }, [actions]);

  async function attempt(action: Promise<unknown>): Promise<boolean> {
    setActions((count) => count + 1);
    try {
      await action;
      return true;
    } catch (error) {
      setNotice(explain(error));
      return false;
    } finally {
      setActions((count) => count - 1);
    }
  }

  const [me] = user.rows;
  // Screens without their rows would say that nothing is planned.
  if (!me || overview.error)
    return (
      <SessionContext value={{ device, me: NOBODY, attempt }}>
        <main className="welcome">
          {user.error ? (
            <p role="alert">{explain(user.error)}</p>
          ) : me && overview.error ? (
            <Unreadable error={overview.error} />
          ) : (
            !user.loading && <SignedOut startOver={startOver} />
          )}
        </main>
      </SessionContext>
    );

  const standings: [count: number | undefined, text: string, look: string][] = [
    [actions, "Saving…", "pending"],
    [counts?.pending, `${counts?.pending} on this phone`, "pending"],
    [counts?.unsaved, `${counts?.unsaved} not saved`, "unsaved"],
    [Number(photos === undefined), "Saving…", "pending"],
    [photos, `${photos} ${photos === 1 ? "photo" : "photos"} on this phone`, "pending"],
    [counts?.lost, `${counts?.lost} not applied`, "unsaved"],
    [
      1,
      { connected: "All saved", connecting: "Connecting…", offline: "Working offline" }[connection],
      connection,
    ],
  ];
  const [, standing, look] = standings.find(([count]) => count)!;
  return (
    <SessionContext value={{ device, me, attempt }}>
      <header>
        <Avatar name={me.name} />
        <div className="grow">
          <strong>{me.name}</strong>
          <small className={`standing ${look}`}>{standing}</small>
        </div>
        <label className="switch">
          Offline
          <input
            type="checkbox"
            role="switch"
            checked={connection === "offline"}
            onChange={(event) => attempt(setOnline(!event.target.checked))}
          />
        </label>
      </header>
      <main>
        {isCleared && <Cleared startOver={startOver} />}
        {loading.map(({ id, name }) => (
          <Progress
            key={id}
            label={`Loading the records of ${name ?? "a care team"}`}
            share={shares[id] ?? 0}
          />
        ))}
        {(tab.screen.name !== "Office" || !!me.admin) && <tab.screen.Screen key={tab.visits} />}
      </main>
      {notice && (
        <p className="notice" role="alert" onClick={() => setNotice(undefined)}>
          {notice}
        </p>
      )}
      <nav>
        {SCREENS.filter(({ name }) => name !== "Office" || me.admin).map((screen) => (
          <button
            key={screen.name}
            aria-current={screen === tab.screen}
            onClick={() => setTab({ screen, visits: tab.visits + 1 })}
          >
            <screen.Icon size={21} />
            {screen.name}
            {screen.name === "Inbox" && !!counts?.inbox && <b>{counts.inbox}</b>}
          </button>
        ))}
      </nav>
    </SessionContext>
  );
}
