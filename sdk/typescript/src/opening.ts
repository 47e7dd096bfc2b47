/** The ways to get a device, the same on every platform. */

import { Device, type Identity } from "./device.js";
import { CirclestoreError } from "./error.js";
import type { Enrolment, OpenHost } from "./host.js";
import { Listeners } from "./listeners.js";
import { checkOptions } from "./options.js";
import { withStanding } from "./overview.js";
import { fetchCode, type TakeStep } from "./sign-in.js";
import type {
  ImportedStore,
  JoinOptions,
  NewStore,
  Options,
  SignIn,
  SignInOptions,
  SignInRequest,
} from "./types.js";
import { toBase64 } from "./values.js";

/** `name` is a folder in Node. In a browser or React Native it tells one app's devices apart. */
export interface Ways {
  /** Creates a store on the relays, with a new device as its first admin. */
  create(name: string, store: NewStore | ImportedStore, options?: Options): Promise<Device>;
  /**
   * Enrols a new device with a code, and loads what it may read. If that is cut short, call it again. It throws
   * `WrongKindOfCode` for a link, unless `expect` allows one.
   */
  join(name: string, code: string, options?: JoinOptions): Promise<Device>;
  /** Gives the nonce to log in with. It uses no network. */
  beginSignIn(): Promise<SignIn>;
  /**
   * Enrols a new device with the ID token of that login, and loads what it may read. After `ApprovalNeeded`, show the
   * attempt's approval code, and call it again.
   */
  signIn(name: string, request: SignInRequest, options?: SignInOptions): Promise<Device>;
  /** Opens a device that was created or joined before. It needs no network, and throws `NoDevice` if there is none. */
  open(name: string, options?: Options): Promise<Device>;
}

const OPTIONS = "key schema salvage allowPlain rootCertificates logLevel onEvent online expect relays".split(
  " ",
);
const KEY_BYTES = 32;

function founding(store: NewStore | ImportedStore): Enrolment {
  checkOptions("a new store", store, ["relays", "schema", "user", "token", "from"]);
  if (!("from" in store)) return { ...store, how: "create" };
  const { from, schema = "", ...rest } = store;
  return { how: "import", from, store: { ...rest, schema } };
}

export function waysOn(openHost: OpenHost, take: TakeStep, onOpen?: (device: Device) => void): Ways {
  async function start(name: string, enrolment: Enrolment, options: Options = {}): Promise<Device> {
    const { key, schema, salvage, allowPlain, rootCertificates, logLevel, onEvent, online } = options;
    checkOptions("a device", options, OPTIONS);
    if (key !== undefined && !(key instanceof Uint8Array && key.length === KEY_BYTES)) {
      throw new CirclestoreError("BadArgument", `a key must be a Uint8Array of ${KEY_BYTES} bytes`);
    }
    if (online !== undefined && typeof online !== "boolean") {
      throw new CirclestoreError("BadArgument", "online must be true or false");
    }
    if (schema !== undefined && !(Number.isInteger(schema) && schema >= 0 && schema < 2 ** 32)) {
      throw new CirclestoreError(
        "BadArgument",
        "schema must be the whole number that PRAGMA user_version gives",
      );
    }
    const listeners = new Listeners();
    if (onEvent) listeners.subscribe(onEvent);
    const opening = {
      enrolment,
      key: key && toBase64(key),
      schema,
      salvage,
      allowPlain,
      rootCertificates,
      logLevel,
    };
    const host = await openHost(name, opening, (notice) => listeners.hear(notice));
    try {
      if (enrolment.how !== "open") {
        await host.setOnline(true);
        await host.sync(undefined).catch(async (error: CirclestoreError) => {
          if (!(await host.run({ command: "hasJoinedDespite", failure: error.name }))) throw error;
        });
      }
      const identity = (await host.run({ command: "identity" })) as Identity;
      await host.setOnline(online);
      const device = withStanding(new Device(host, listeners, identity), () => listeners.standing, host);
      onOpen?.(device);
      return device;
    } catch (error) {
      await host.close();
      throw error;
    }
  }
  return {
    create: async (name, store, options) => start(name, founding(store), options),
    join: (name, code, options) =>
      start(name, { how: "join", code, relays: options?.relays, expect: options?.expect }, options),
    beginSignIn: () => take({ signIn: "begin" }) as Promise<SignIn>,
    async signIn(name, request, { lost, ...options } = {}) {
      checkOptions("a sign-in", request, ["service", "attempt", "token"]);
      const code = await fetchCode(take, request, { lost, ...options });
      return start(name, { how: "join", code, expect: "any" }, options);
    },
    open: (name, options) => start(name, { how: "open" }, options),
  };
}
