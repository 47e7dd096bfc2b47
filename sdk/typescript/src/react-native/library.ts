/** The way to the native core, which `crates/circlestore-c` builds. */

import type { Library } from "../native-host.js";
import native from "./specs/NativeCirclestore.js";

export const library: Library = {
  open(request, folder, opening, callback) {
    const device = native.open(request, folder, opening, callback);
    return {
      send: (request, kind, json) => native.send(device, request, kind, json),
      tryQuery: (sql, parameters) => native.tryQuery(device, sql, parameters),
      free: () => native.release(device),
    };
  },
  erase: (request, folder, callback) => native.erase(request, folder, callback),
  afterQueuedMessages: (work) => native.afterQueuedMessages(work),
};
