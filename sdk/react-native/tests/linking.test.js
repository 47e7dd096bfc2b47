/** What React Native's and Expo's own tools make of the package, once an app has installed it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const APP = fileURLToPath(new URL("../generated/app", import.meta.url));
const PACKAGE = join(APP, "node_modules/circlestore");

/** @type {(program: string, ...given: string[]) => string} */
const run = (program, ...given) =>
  execFileSync(join(APP, "../..", program), given, { cwd: APP, encoding: "utf8" });

/** @param {string} name */
function generated(name) {
  const path = readdirSync(join(APP, "codegen"), { recursive: true }).find((it) => it.endsWith(name));
  return readFileSync(join(APP, "codegen", path), "utf8");
}

for (const [tool, ...command] of [
  ["rnc-cli", "config"],
  ["expo-modules-autolinking", "react-native-config", "--json"],
]) {
  test(`${tool} links the module on both platforms`, () => {
    const [android, ios] = ["android", "ios"].map((platform) => {
      const config = JSON.parse(run(`node_modules/.bin/${tool}`, ...command, "--platform", platform));
      return config.dependencies.circlestore.platforms[platform];
    });
    assert.equal(ios.podspecPath, join(PACKAGE, "RNCirclestore.podspec"));
    assert.equal(android.packageImportPath, "import circlestore.reactnative.CirclestorePackage;");
    const cmake = readFileSync(android.cxxModuleCMakeListsPath, "utf8");
    assert.ok(cmake.includes(`add_library(${android.cxxModuleCMakeListsModuleName} `));
    assert.ok(cmake.includes(`react_codegen_${android.libraryName})`));
    assert.ok(existsSync(join(PACKAGE, `dist/native/cpp/${android.cxxModuleHeaderName}.h`)));
  });
}

test("codegen registers both modules for iOS, and each platform has the methods that it asks for", () => {
  const providers = generated("RCTModuleProviders.mm");
  assert.match(providers, /@"Circlestore": @"CirclestoreProvider"/);
  assert.match(providers, /@"CirclestorePhone": @"CirclestorePhone"/);

  const source = (path) => readFileSync(join(PACKAGE, "dist/native", path), "utf8");
  const all = (pattern, text) => Array.from(text.matchAll(pattern), ([, it]) => it.replace(/\s/g, "")).sort();
  const objectiveC = /^- \(void\)((?!setEventEmitter)[^;{]*)/gm;
  assert.deepEqual(
    all(objectiveC, source("ios/CirclestorePhone.mm")),
    all(
      objectiveC,
      generated("CirclestoreSpec/CirclestoreSpec.h").split("@protocol NativeCirclestorePhoneSpec")[1],
    ),
  );
  assert.deepEqual(
    all(/override fun (\w+)/g, source("android/src/main/java/circlestore/reactnative/CirclestorePhone.kt")),
    all(/abstract void (\w+)/g, generated("NativeCirclestorePhoneSpec.java")),
  );
});

test("the Expo plugin raises the lowest version of Android, and never lowers it", async () => {
  // This is all that Expo's file of that name holds.
  mkdirSync(join(APP, "node_modules/expo"), { recursive: true });
  writeFileSync(
    join(APP, "node_modules/expo/config-plugins.js"),
    'module.exports = require("@expo/config-plugins");',
  );
  const { withPlugins } = createRequire(import.meta.url)("@expo/config-plugins");
  const lowest = (value) => [{ type: "property", key: "android.minSdkVersion", value }];
  for (const [modResults, expected] of [
    [[], "26"],
    [lowest("24"), "26"],
    [lowest("30"), "30"],
  ]) {
    const config = withPlugins({ name: "app", slug: "app", _internal: { projectRoot: APP } }, [
      "circlestore",
    ]);
    const changed = await config.mods.android.gradleProperties({ ...config, modResults, modRequest: {} });
    assert.deepEqual(changed.modResults, lowest(expected));
  }
});
