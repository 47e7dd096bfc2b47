/** The small pieces that several screens share. */

import type { DeviceEvent } from "circlestore";
import { type FormEvent, type ReactNode, useRef } from "react";

export function Avatar({ name }: { name: string }) {
  const hue = [...name].reduce((sum, letter) => sum * 31 + letter.charCodeAt(0), 7) % 360;
  const initials = name.split(" ").map((word) => word[0]);
  return (
    <span className="avatar" style={{ background: `hsl(${hue} 60% 92%)`, color: `hsl(${hue} 45% 30%)` }}>
      {initials.slice(0, 2).join("")}
    </span>
  );
}

export function Empty({ icon, children }: { icon: ReactNode; children: ReactNode }) {
  return (
    <div className="empty">
      {icon}
      <p>{children}</p>
    </div>
  );
}

export function Progress({ label, share }: { label: string; share: number }) {
  return (
    <label className="progress">
      {label}
      <progress value={share} />
    </label>
  );
}

export function Search(props: { label: string; value: string; onChange(text: string): void }) {
  return (
    <input
      type="search"
      className="search"
      aria-label={props.label}
      placeholder={props.label}
      value={props.value}
      onChange={(event) => props.onChange(event.target.value)}
    />
  );
}

/** How far a load has come, if the event says. */
export function shareOf(event: DeviceEvent): { audience: string; share: number } | undefined {
  if (event.type === "loading") return event;
  if (event.type === "progress" && event.audience === "store")
    return { audience: event.audience, share: event.position / (event.head || 1) };
}

/** A form that is locked during its action, and cleared if that works. The action is also told which button was pressed. */
export function Entry(props: {
  action(field: (name: string) => string): Promise<boolean>;
  children: ReactNode;
}) {
  const isBusy = useRef(false);
  async function submit(event: FormEvent<HTMLFormElement>) {
    event.preventDefault();
    const form = event.currentTarget;
    const fields = new FormData(form, (event.nativeEvent as SubmitEvent).submitter);
    // A browser takes spaces for an answer.
    for (const input of form.querySelectorAll<HTMLInputElement>("input, textarea"))
      if (!input.value.trim()) input.value = "";
    if (!form.reportValidity() || isBusy.current) return;
    const lock = form.querySelector("fieldset")!;
    lock.disabled = isBusy.current = true;
    try {
      if (await props.action((name) => String(fields.get(name) ?? "").trim())) form.reset();
    } finally {
      lock.disabled = isBusy.current = false;
    }
  }
  return (
    <form className="entry" onSubmit={submit}>
      <fieldset>{props.children}</fieldset>
    </form>
  );
}
