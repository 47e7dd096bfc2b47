/** Opens this browser's device, or enrols one from the code in the link. `?device=` keeps several apart. */

import { CirclestoreError, type Device, type DeviceEvent, erase, join, open } from "circlestore";
import { type FormEvent, useEffect, useState } from "react";
import { createRoot } from "react-dom/client";

import { App } from "./app";
import { DRAFTS } from "./draft";
import { Progress, shareOf } from "./parts";
import { KINDS_OF_WORK } from "./finished";
import { SUBJECTS } from "./subjects";
import { explain } from "./words";

const NAME = new URLSearchParams(location.search).get("device") ?? "larkspur";
/** The offline switch outlasts a reload. */
const SWITCHED_OFF = `${NAME} is offline`;
/** Set once the user has said that a link is her own. It is not in the address, which whoever sent the link chose. */
const EXPECTS_LINK = `${NAME} expects a link`;
/** The code from the link, until it has been used. A reload after a failure must still find it. */
const UNUSED_CODE = `${NAME} has a code`;

const KINDS = ["invite", "link", "paper", "replacement"] as const;

function Start() {
  const [device, setDevice] = useState<Device | null>();
  const [share, setShare] = useState<number>();
  const [problem, setProblem] = useState<string>();
  const [doubtfulLink, setDoubtfulLink] = useState<string>();

  function begin(device: Device) {
    // Calls run in order, so the tables are there before any screen reads them. A phone that is signed out needs none.
    device.declareLocal(`${DRAFTS}; ${SUBJECTS}; ${KINDS_OF_WORK}`).catch(reportError);
    setDevice(device);
  }

  async function enrol(code: string) {
    setProblem(undefined);
    setShare(0);
    const onEvent = (event: DeviceEvent) => setShare((share) => shareOf(event)?.share ?? share);
    // Whoever made a link or a paper key keeps a way into the account. An invite or a replacement code leaves none.
    const kind = KINDS.find((kind) => code.split("_")[1] === kind) ?? "invite";
    const isOwnKind = kind === "link" || kind === "paper";
    const expect = isOwnKind && localStorage.getItem(EXPECTS_LINK) !== code ? "invite" : kind;
    try {
      begin(await join(NAME, code, { onEvent, expect }));
    } catch (error) {
      const isOtherKind = error instanceof CirclestoreError && error.name === "WrongKindOfCode";
      if (isOtherKind && isOwnKind && expect === "invite") setDoubtfulLink(code);
      else setProblem(explain(error));
    }
    localStorage.removeItem(EXPECTS_LINK);
    setShare(undefined);
  }

  function confirmLink(code: string) {
    localStorage.setItem(EXPECTS_LINK, code);
    setDoubtfulLink(undefined);
    void enrol(code);
  }

  function declineLink() {
    sessionStorage.removeItem(UNUSED_CODE);
    setDoubtfulLink(undefined);
  }

  useEffect(() => {
    // A code is a secret, so it travels in the part of a link that no server sees, and leaves the address bar at once.
    const inLink = new URLSearchParams(location.hash.slice(1)).get("join");
    if (inLink) sessionStorage.setItem(UNUSED_CODE, inLink);
    const code = sessionStorage.getItem(UNUSED_CODE);
    history.replaceState(null, "", location.pathname + location.search);
    open(NAME, { online: !localStorage.getItem(SWITCHED_OFF) }).then(begin, (error) => {
      setDevice(null);
      const isNew = error instanceof CirclestoreError && ["NoDevice", "NotJoined"].includes(error.name);
      if (!isNew) setProblem(explain(error));
      else if (code) void enrol(code);
    });
  }, []);

  useEffect(() => {
    if (device) sessionStorage.removeItem(UNUSED_CODE);
  }, [device]);

  // A phone in a pocket, or a tab behind others, has no use for every write as it happens.
  useEffect(() => {
    if (!device) return;
    const tell = () => void device.setOnScreen(!document.hidden);
    tell();
    document.addEventListener("visibilitychange", tell);
    return () => document.removeEventListener("visibilitychange", tell);
  }, [device]);

  function submit(event: FormEvent<HTMLFormElement>) {
    event.preventDefault();
    const text = String(new FormData(event.currentTarget).get("code"));
    void enrol(text.split("#join=").at(-1)!.trim());
  }

  if (device) {
    // For the browser's console: `await larkspur.query("SELECT * FROM note")` shows what this phone really has.
    Object.assign(globalThis, { larkspur: device });
    const setOnline = (online: boolean) => {
      localStorage.setItem(SWITCHED_OFF, online ? "" : "yes");
      return device.setOnline(online);
    };
    const startOver = async () => {
      setDevice(undefined);
      await device.close();
      await erase(NAME).catch((error) => setProblem(explain(error)));
      localStorage.removeItem(SWITCHED_OFF);
      setShare(undefined);
      setDevice(null);
    };
    return <App device={device} setOnline={setOnline} startOver={startOver} />;
  }
  return (
    <main className="welcome">
      <img src="icon.svg" alt="" width="72" />
      <h1>Larkspur</h1>
      {device === undefined ? null : share !== undefined ? (
        <Progress label="Setting up this phone" share={share} />
      ) : doubtfulLink ? (
        <>
          <p>
            This link comes from a phone that will see all that you see here. If someone else sent it to you,
            ask the office for an invitation instead.
          </p>
          <button className="primary" onClick={() => confirmLink(doubtfulLink)}>
            I made it on my own phone
          </button>
          <button onClick={declineLink}>Someone sent it to me</button>
        </>
      ) : (
        <form onSubmit={submit}>
          <p>Scan the office's QR code with your camera, or paste the link that they sent you.</p>
          <input name="code" aria-label="Link or code" placeholder="Link or code" required />
          <button className="primary">Join</button>
        </form>
      )}
      {problem && <p role="alert">{problem}</p>}
    </main>
  );
}

createRoot(document.getElementById("app")!).render(<Start />);
void navigator.serviceWorker?.register("offline.js");
