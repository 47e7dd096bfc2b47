/** As clients-8, but the statement that fails is in an async helper that the callback does not await. Nothing handles its error,
 * and the rest commits. --control calls `execute` directly, also without awaiting it. */
import { Relay, at, finish, isControl, sdk } from "./rig.mjs";

// As in a browser, or in a server that logs these.
process.removeAllListeners("unhandledRejection").on("unhandledRejection", () => {});
const relay = await new Relay().start();
const ada = await sdk.create(at("ada"), { relays: [relay.url], schema: "CREATE TABLE dose (id INTEGER PRIMARY KEY, mg NOT NULL)", user: "Ada" });
const direct = (tx, mg) => tx.execute("INSERT INTO dose (mg) VALUES (?)", [mg]);
const add = isControl ? direct : async (tx, mg) => await direct(tx, mg);
const outcome = await ada.transaction(async (tx) => (add(tx, null), await add(tx, 5))).then(() => "committed", (error) => error.name);
const rows = await ada.query("SELECT mg FROM dose");
finish(rows.length === 1, `${outcome}, with ${rows.length} of 2 rows`);
