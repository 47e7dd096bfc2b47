/** Takes a device off screen with the app, and makes it ready for iOS to suspend the app. */

import { AppState, Platform } from "react-native";

import type { Device } from "../device.js";
import type { CirclestoreError } from "../error.js";
import phone from "./specs/NativeCirclestorePhone.js";

/** iOS allows about 30 seconds, and a transaction that is under way must still end. */
const LAST_SYNC_MS = 20_000;

export function followAppState(device: Device): void {
  // The app hears of any other failure as an event, when the device next follows its store.
  const stopIfClosed = (error: CirclestoreError) => error.name === "Closed" && subscription.remove();
  const subscription = AppState.addEventListener("change", (state) => {
    if (state === "active") device.setOnScreen(true).catch(stopIfClosed);
    if (state === "background") putAway(device).catch(stopIfClosed);
  });
  if (AppState.currentState === "background") putAway(device).catch(stopIfClosed);
}

async function putAway(device: Device): Promise<void> {
  // Android lets an app keep its connection in the background, and its locks.
  if (Platform.OS !== "ios") return device.setOnScreen(false);
  // It is not awaited yet, or a quick return to the screen could overtake the next call.
  const task = phone.beginTask();
  try {
    await device.setOnScreen(false);
    await device.syncInBackground({ timeoutMs: LAST_SYNC_MS });
  } finally {
    phone.endTask(await task);
  }
}
