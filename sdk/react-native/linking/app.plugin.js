/** Expo's config plugin. Autolinking does the rest, but an app must ask for at least the Android that the library does. */

import { createRequire } from "node:module";
import { join } from "node:path";

const PROPERTY = "android.minSdkVersion";
const LOWEST_ANDROID = 26;

/** @type {import("expo/config-plugins").ConfigPlugin} */
export default function withCirclestore(config) {
  // The plugins must be those of the app's own Expo, wherever a package manager has put this file.
  const require = createRequire(join(config._internal?.projectRoot ?? process.cwd(), "package.json"));
  return require("expo/config-plugins").withGradleProperties(config, (config) => {
    const property = config.modResults.find(({ key }) => key === PROPERTY);
    const value = String(LOWEST_ANDROID);
    if (!property) config.modResults.push({ type: "property", key: PROPERTY, value });
    else if (Number(property.value) < LOWEST_ANDROID) property.value = value;
    return config;
  });
}
