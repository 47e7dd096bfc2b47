/** Live queries as React state. */

import { useCallback, useEffect, useState, useSyncExternalStore } from "react";

import type { CirclestoreError, Connection, Device, Parameter, Row } from "./api.js";
import { encodeValue } from "./values.js";

export interface LiveQuery<R> {
  /** Empty while loading. */
  rows: R[];
  loading: boolean;
  error: CirclestoreError | null;
}

const LOADING: LiveQuery<never> = { rows: [], loading: true, error: null };

/** The query's rows, kept current. Parameters are compared by value, so an inline array is fine. */
export function useQuery<R = Row>(
  device: Device,
  sql: string,
  parameters: readonly Parameter[] = [],
): LiveQuery<R> {
  const key = JSON.stringify([sql, parameters.map(encodeValue)]);
  const [latest, setLatest] = useState<{ device: Device; key: string; result: LiveQuery<R> }>();
  useEffect(() => {
    const show = (rows: R[], error: CirclestoreError | null) =>
      setLatest({ device, key, result: { rows, loading: false, error } });
    return device.watch<R>(
      sql,
      parameters,
      (rows) => show(rows, null),
      (error) => show([], error),
    );
  }, [device, key]);
  // One patient's rows must never show under another's name, not even for a frame.
  return latest?.device === device && latest.key === key ? latest.result : LOADING;
}

/** Whether the device is in touch with a relay, kept current. */
export function useConnection(device: Device): Connection {
  const subscribe = useCallback((changed: () => void) => device.subscribe(changed), [device]);
  return useSyncExternalStore(subscribe, () => device.connection);
}
