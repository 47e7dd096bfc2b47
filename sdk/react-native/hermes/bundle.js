/** Bundles the test app with Metro, as React Native would. Only `react-native` itself is replaced. */

import { fileURLToPath } from "node:url";

import { getDefaultConfig, mergeConfig } from "@react-native/metro-config";
import Metro from "metro";

/** @param {string} path */
const at = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url));

const config = mergeConfig(getDefaultConfig(at("generated/app")), {
  maxWorkers: 1,
  cacheStores: [],
  fileMapCacheDirectory: at("generated"),
  reporter: { update() {} },
  watchFolders: [at("generated/app"), at("node_modules")],
  resolver: {
    useWatchman: false,
    resolveRequest: (context, name, platform) =>
      name === "react-native"
        ? { type: "sourceFile", filePath: at("generated/app/react-native.js") }
        : context.resolveRequest(context, name, platform),
  },
  // React Native's start-up needs its other native modules.
  serializer: { getModulesRunBeforeMainModule: () => [], getPolyfills: () => [] },
});
await Metro.runBuild(config, {
  entry: "index.js",
  platform: "ios",
  minify: false,
  out: at("generated/app.js"),
});
