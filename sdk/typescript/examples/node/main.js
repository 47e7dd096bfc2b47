import { create, join } from "circlestore";

const schema = "CREATE TABLE note (id TEXT PRIMARY KEY DEFAULT (uuid7()), body TEXT)";
const relays = [process.env.RELAY ?? "ws://127.0.0.1:7420"];
const ada = await create("ada", { relays, schema, user: "Ada" });

const invitation = await ada.invite("Bo");
await ada.saved(invitation.id);
const bo = await join("bo", invitation.code);

await ada.execute("INSERT INTO note (body) VALUES (?)", ["Slept well"]);
await ada.sync();
await bo.sync();
console.log(await bo.query("SELECT body FROM note"));
await Promise.all([ada.close(), bo.close()]);
