/** Live queries as React state. */

import { useCallback, useEffect, useState, useSyncExternalStore } from "react";

import type { CirclestoreError, Connection, Device, Parameter, Row, Unsubscribe, Value } from "./api.js";
import {
  FAILED_WORK,
  type FailedWork,
  SCHEMA,
  type SyncStatus,
  UNSYNCED,
  watchSyncStatus,
} from "./overview.js";
import { encodeValue } from "./values.js";

export interface LiveQuery<R> {
  /** Empty while loading. */
  rows: R[];
  loading: boolean;
  error: CirclestoreError | null;
}

export interface LiveArrays extends LiveQuery<Value[]> {
  /** Empty while loading. */
  columns: string[];
}

const LOADING = { columns: [], rows: [], loading: true, error: null };

/** The query's rows, kept current. Parameters are compared by value, so an inline array is fine. */
export function useQuery<R = Row>(
  device: Device,
  sql: string,
  parameters: readonly Parameter[] = [],
): LiveQuery<R> {
  return useLive<R>(device, sql, parameters, (show, fail) =>
    device.watch<R>(sql, parameters, (rows) => show({ columns: [], rows }), fail),
  );
}

/** As `useQuery`, with each row as an array. */
export function useQueryArrays(
  device: Device,
  sql: string,
  parameters: readonly Parameter[] = [],
): LiveArrays {
  return useLive<Value[]>(device, sql, parameters, (show, fail) =>
    device.watchArrays(sql, parameters, show, fail),
  );
}

type Found<R> = { columns: string[]; rows: R[] };

function useLive<R>(
  device: Device,
  sql: string,
  parameters: readonly Parameter[],
  watch: (show: (found: Found<R>) => void, fail: (error: CirclestoreError) => void) => Unsubscribe,
): LiveQuery<R> & Found<R> {
  const key = JSON.stringify([sql, parameters.map(encodeValue)]);
  const [latest, setLatest] = useState<{ device: Device; key: string; result: LiveQuery<R> & Found<R> }>();
  useEffect(() => {
    const show = (found: Found<R>, error: CirclestoreError | null = null) =>
      setLatest({ device, key, result: { ...found, loading: false, error } });
    let stop: Unsubscribe | undefined;
    let stopRetrying: Unsubscribe | undefined;
    const start = () => {
      stop?.();
      stop = watch(
        (found) => {
          stopRetrying?.();
          stopRetrying = undefined;
          show(found);
        },
        (error) => {
          show({ columns: [], rows: [] }, error);
          // `watch` refuses a query that does not compile, but its migration may be on its way.
          stopRetrying ??= device.watch(SCHEMA, [], start, () => {});
        },
      );
    };
    start();
    return () => (stop?.(), stopRetrying?.());
  }, [device, key]);
  // One patient's rows must never show under another's name, not even for a frame.
  return latest?.device === device && latest.key === key ? latest.result : LOADING;
}

/** Whether the device is in touch with a relay, kept current. */
export function useConnection(device: Device): Connection {
  const subscribe = useCallback((changed: () => void) => device.subscribe(changed), [device]);
  return useSyncExternalStore(subscribe, () => device.connection);
}

/** How syncing stands, kept current. */
export function useSyncStatus(device: Device): SyncStatus {
  const [latest, setLatest] = useState<{ device: Device; status: SyncStatus }>();
  useEffect(() => watchSyncStatus(device, (status) => setLatest({ device, status })), [device]);
  return latest?.device === device
    ? latest.status
    : { ...UNSYNCED, connection: device.connection, unsaved: null, isEvictable: null };
}

/** What `failedWork` returns, kept current. */
export function useFailedWork(device: Device): LiveQuery<FailedWork> {
  return useQuery(device, FAILED_WORK, [device.user]);
}
