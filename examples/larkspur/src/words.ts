/** The store's names, in a caregiver's words. */

import { CirclestoreError, type ItemState, type OutboxItem } from "circlestore";

const REASONS: Record<string, string> = {
  ChangedSinceRead: "Someone else got there first.",
  Suspended: "The office has suspended this phone. Its records come back if the office reinstates it.",
  UniqueTaken: "That time or name is already taken.",
  DuplicateKey: "Someone else has already added it.",
  CheckFailed: "That would leave an impossible value, such as less than no stock.",
  ParentMissing: "The patient or visit is no longer there.",
  ParentDeleted: "Its patient or visit was deleted, so it was set aside.",
  RowDeleted: "It had been deleted meanwhile.",
  DependsOnLostWrite: "It built on an earlier change that did not go through.",
  AnotherPartLost: "Another part of the same change did not go through.",
  AlreadyResolved: "A colleague has already dealt with it.",
  AccessLost: "You had been taken off that care team.",
  NotAMember: "You are not on that care team.",
  NoSuchConflict: "A colleague has already dealt with it.",
  NoSuchHandover: "A colleague has already dealt with it.",
  NoVerdict: "It was saved, but you left that care team before this phone heard how it went.",
  NotPermitted: "Your role does not allow that.",
  Superseded: "Someone removed that person meanwhile.",
  WouldDestroy: "Nobody would be left on that care team, and its notes would be lost. Add a colleague first.",
  InviteEnded: "That code has been used or has expired. Ask for a new one.",
  BadCode: "That is not a whole Larkspur link or code.",
  WrongKindOfCode: "That code is not what it claims to be. Do not use it, and tell the office.",
  WrongSafetyNumber: "That is not the safety number of their new phone. Ask them to read it again.",
  KeysChanged: "That person has a new phone, which the team's manager must confirm first.",
  Unconfirmed:
    "This phone came from a paper key. The office, and then each team's manager, must confirm it first.",
  NeedsConsent: "It waits for a second admin, under Office and Safety.",
  LastAdmin: "The office would be left with nobody.",
  CircleClosed: "That care team has been closed.",
  BadName: "That name is empty or too long.",
  StorageCleared: "It was not recorded, since this browser has cleared Larkspur's storage.",
  RelayUnreachable: "There is no connection. Try again when you have one.",
};

export const STATES: Record<ItemState, string> = {
  pending: "On this phone",
  saved: "Saved",
  applied: "Saved",
  lost: "Lost",
  rejected: "Refused",
  unknown: "May have been saved",
};

const KINDS: Record<string, string> = {
  create: "Started a care team",
  add: "Added a colleague to a team",
  enter: "Entered a care team with a pass",
  remove: "Removed a colleague from a team",
  invite: "Invited a colleague",
  link: "Made a code for another phone",
  paper: "Made a paper key",
  replacement: "Made a code for a colleague's new phone",
  confirm: "Confirmed a colleague's new phone",
  revoke: "Signed a phone or a colleague out",
  grant: "Changed who is in the office",
};

export function reason(name: string): string {
  return REASONS[name] ?? name;
}

export function explain(error: unknown): string {
  return error instanceof CirclestoreError ? (REASONS[error.name] ?? error.message) : String(error);
}

/** One row's change. */
export function describeChange(table: string | null, content: Record<string, any>): string {
  if (table === "visit" && "carer" in content) return content.carer ? "Shift claimed" : "Shift given up";
  if (table === "visit" && content.status) return `Visit marked ${content.status}`;
  if (table === "note") return `Note: “${content.body ?? "removed"}”`;
  if (table === "medication") return ["Medication:", content.drug, content.dosage].filter(Boolean).join(" ");
  if (table === "care_team") return `Care team for ${content.name ?? "a patient"}`;
  if (table === "attendance") return "Signed as made";
  if (table === "dose") return content.what ? `Dose given: ${content.what}` : "Dose given";
  if (table === "supply" && content.quantity?.add)
    return `Stock ${content.quantity.add > 0 ? "+" : ""}${content.quantity.add}`;
  return `Change to a ${table ?? "record"}`;
}

export function describeItem({ kind, state, content }: OutboxItem): string {
  if (kind !== "write") return KINDS[kind] ?? kind;
  // An applied write no longer has its content.
  if (state === "applied") return "A change to the records";
  return describeChanges(content);
}

/** A write's content. */
export function describeChanges(content: string): string {
  const changes: { table: string; content: object }[] = JSON.parse(content);
  return (
    changes.map((change) => describeChange(change.table, change.content)).join(" · ") || "Cleared a conflict"
  );
}
