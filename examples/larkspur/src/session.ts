/** What every screen needs: the device, who is using it, and a way to act that shows what went wrong. */

import type { Device, Parameter } from "circlestore";
import { useQuery } from "circlestore/react";
import { createContext, useContext } from "react";

export interface Session {
  device: Device;
  me: { name: string; admin: number; safety_number: string | null };
  /** Resolves to whether the action worked. If not, the reason is on the screen. */
  attempt(action: Promise<unknown>): Promise<boolean>;
}

export const SessionContext = createContext<Session | null>(null);

export function useSession(): Session {
  return useContext(SessionContext)!;
}

/** A live query's rows. */
export function useRows<R>(sql: string, ...parameters: Parameter[]): R[] {
  return useQuery<R>(useSession().device, sql, parameters).rows;
}

/** The most rows that a screen lists at once. Searching finds the others. */
export const PAGE = 20;

/** The names that start with `text` are those from it up to this, which lets an index find them. */
export const afterNamesWith = (text: string) => `${text}\u{10ffff}`;

/** SQL for the name of the user whose id is in a column. She may have left the agency since. */
export const nameOf = (column: string) => `coalesce(
  (SELECT name FROM circlestore_users AS present WHERE present.id = ${column}),
  (SELECT name FROM circlestore_former_users AS former WHERE former.id = ${column}))`;

/** SQL for the patient and the time of the visit with this id. Both are the store's, so they outlast a removal. */
export const visitName = (id: string) => `(
  SELECT coalesce(care_team.name, patient.name) || ', ' || starts_at
  FROM visit JOIN patient ON patient.id = visit.patient LEFT JOIN care_team ON care_team.patient = visit.patient
  WHERE visit.id = ${id})`;
