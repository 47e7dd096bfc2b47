// The table is a circle's, so it has no INTEGER PRIMARY KEY. The control's has one.
import { at, finish, isControl, Relay, sdk } from "./rig.mjs";

const schema = isControl
  ? "CREATE TABLE visit (circle TEXT, id INTEGER PRIMARY KEY)"
  : "CREATE TABLE visit (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, PRIMARY KEY (circle, id))";
const ada = await sdk.create(at("ada"), { relays: [(await new Relay().start()).url], schema, user: "Ada" });
const { lastInsertRowid } = await ada.execute("INSERT INTO visit VALUES (?, 500)", [await ada.createCircle("team")]);
finish(lastInsertRowid !== null && lastInsertRowid !== 500, `the insert of visit 500 gives the key ${lastInsertRowid}`);
