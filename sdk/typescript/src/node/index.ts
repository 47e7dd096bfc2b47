/** Circlestore for Node. A device is a folder, which other processes and the command line can use at the same time. */

import { waysOn } from "../opening.js";
import { openHost, takeStep } from "./host.js";

export * from "../api.js";
export { erase } from "./host.js";
export const { create, join, open, beginSignIn, signIn } = waysOn(openHost, takeStep);
