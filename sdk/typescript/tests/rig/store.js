import { readFileSync } from "node:fs";

const schema = readFileSync(new URL("../../../conformance/schema.sql", import.meta.url), "utf8");

/** What `create` needs for a store with the conformance scenario's schema. */
export const newStore = (relay) => ({ relays: [relay.url], schema, user: "Ada" });

/** Leaves `ada`, who founds a store, and `bo`, who joins it, on the context. */
export async function adaAndBo(context, store) {
  const { sdk, at, devices } = context;
  context.names = { ada: at(crypto.randomUUID()), bo: at(crypto.randomUUID()) };
  context.ada = await sdk.create(context.names.ada, store);
  const invitation = await context.ada.invite("Bo");
  await context.ada.saved(invitation.id);
  context.bo = await sdk.join(context.names.bo, invitation.code);
  await context.ada.sync();
  devices.push(context.ada, context.bo);
  context.nameOf = (promise) =>
    promise.then(
      () => "no error",
      (error) => (error instanceof sdk.CirclestoreError ? error.name : String(error)),
    );
  context.next = (device, matches) =>
    new Promise((resolve) => {
      const unsubscribe = device.subscribe((event) => matches(event) && (unsubscribe(), resolve(event)));
    });
}
