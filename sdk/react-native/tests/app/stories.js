/** What ../hermes.test.js runs in Hermes. Each gets the agent's device, and returns what it saw. */

import { create, erase, join, open } from "circlestore";
import { drizzle } from "circlestore/drizzle";
import { CirclestoreDialect } from "circlestore/kysely";
import { useQuery } from "circlestore/react";
import { sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Kysely } from "kysely";
import { createElement, useEffect } from "react";
import { AppState, phone } from "react-native";
import { create as render } from "react-test-renderer";

/** @param {Promise<unknown>} promise */
const nameOf = (promise) =>
  promise.then(
    () => "no error",
    ({ name }) => name,
  );

export async function drivers(device) {
  const item = sqliteTable("item", { name: text() });
  const [orm, builder] = [drizzle(device), new Kysely({ dialect: new CirclestoreDialect(device) })];
  await orm.transaction((transaction) => transaction.insert(item).values({ name: "gloves" }));
  await builder.insertInto("item").values({ name: "masks" }).execute();
  return [
    await orm.select().from(item).orderBy(item.name),
    await builder.selectFrom("item").select("name").orderBy("name").execute(),
  ];
}

export async function failuresInHelpers(device) {
  const add = async (on, name) => await on.execute("INSERT INTO item VALUES (?)", [name]);
  const wrap = (cause) => Promise.reject(new Error("an ORM's own", { cause }));
  const beginnings = [
    (on) => void add(on, "gloves"),
    (on) => void add(on, "gloves").catch(wrap),
    (on) => void add(on, "gloves").catch(() => {}),
    (on, failing = add(on, "gloves")) => on.query("SELECT 1").then(() => failing.catch(() => {})),
    (on) => add(on, "gloves").catch(() => {}),
  ];
  await add(device, "gloves");
  const reported = new Promise((onUnhandled) =>
    HermesInternal.enablePromiseRejectionTracker({ allRejections: true, onUnhandled }),
  );
  const names = [];
  for (const [at, begin] of beginnings.entries()) {
    names.push(await nameOf(device.transaction(async (on) => (await begin(on), add(on, `a${at}`)))));
  }
  // The app's own tracker must still hear of them.
  await reported;
  return [names, (await device.queryArrays("SELECT name FROM item ORDER BY name")).rows.flat()];
}

export function hook(device) {
  return new Promise((resolve, reject) => {
    function Items() {
      const { rows, loading, error } = useQuery(device, "SELECT name FROM item");
      useEffect(() => {
        if (error) reject(error);
        else if (rows.length > 0) resolve(rows);
        else if (!loading) device.execute("INSERT INTO item VALUES ('gloves')").catch(reject);
      }, [rows, loading, error]);
      return null;
    }
    render(createElement(Items));
  });
}

export async function keys(device, store) {
  const opens = (name, options) => nameOf(open(name, options).then((it) => it.close()));
  const key = new Uint8Array(32);
  await device.close();
  await (await create("own", store, { key })).close();
  const seen = {
    byDefault: await opens("device"),
    withAnotherKey: await opens("device", { key }),
    withItsOwnKey: await opens("own", { key }),
    withoutItsOwnKey: await opens("own"),
    outsideItsHome: await opens("../device"),
  };
  phone.findKey = async () => null;
  phone.makeKey = () => Promise.reject(new Error("the key store is locked"));
  seen.afterTheKeyIsLost = await nameOf(create("device", store));
  await erase("device");
  seen.whenTheKeyStoreFails = await nameOf(create("device", store));
  return { ...seen, afterThat: await opens("device") };
}

export async function files(device) {
  // More than one part, so that it crosses in several calls.
  const photo = Uint8Array.from({ length: 1_200_000 }, (_, at) => at % 251);
  const file = await device.putFile(photo);
  await device.execute("INSERT INTO item VALUES (?)", [file]);
  const { code } = await device.invite("Ben");
  await device.sync();
  const ben = await join("ben", code);
  try {
    await ben.sync();
    const [{ name }] = await ben.query("SELECT name FROM item");
    const range = await ben.readFile(name, { offset: 250, length: 3 });
    const whole = await ben.readFile(name);
    return { range: [...range], size: whole.length, isSame: whole.every((byte, at) => byte === photo[at]) };
  } finally {
    await ben.close();
  }
}

export async function leaveScreenOnIos(device) {
  const taskEnded = new Promise((resolve) => (phone.endTask = resolve));
  const written = device.execute("INSERT INTO item VALUES ('gloves')");
  AppState.become("background");
  await taskEnded;
  const [{ state }] = await device.query("SELECT state FROM circlestore_outbox WHERE id = ?", [
    (await written).write,
  ]);
  return [state, device.connection];
}

export async function comeBack(device) {
  AppState.become("active");
  const { write } = await device.execute("INSERT INTO item VALUES ('masks')");
  return (await device.verdict(write)).state;
}

export async function queryUntilATimerFires(device) {
  let hasFired = false;
  setTimeout(() => (hasFired = true), 1);
  while (!hasFired) await device.query("SELECT 1");
  return [await device.query("SELECT ? AS é", ["a\0🩺"]), await nameOf(device.query("SELECT '\ud83e'"))];
}
