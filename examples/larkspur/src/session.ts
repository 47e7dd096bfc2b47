/** What every screen needs: the device, who is using it, and a way to act that shows what went wrong. */

import type { Device, Parameter } from "circlestore";
import { useQuery } from "circlestore/react";
import { createContext, useContext } from "react";

export interface Session {
  device: Device;
  me: { name: string; admin: number };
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
