/** Starts the agency, and opens its page in a browser if this machine has one. */

import { spawn } from "node:child_process";

import { Agency } from "./agency.js";
import { serve } from "./server.js";

const agency = await Agency.open();
const { url } = await serve(agency);
console.log(`\nLarkspur is open at ${url}\nCtrl-C stops it, and removes its data.`);
spawn(process.platform === "darwin" ? "open" : "xdg-open", [url], { stdio: "ignore" }).on("error", () => {});
for (const signal of ["SIGINT", "SIGTERM"])
  process.on(signal, () => agency.close().then(() => process.exit()));
