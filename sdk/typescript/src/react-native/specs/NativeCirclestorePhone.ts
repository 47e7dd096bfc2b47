/** What only the phone's system can do: `sdk/react-native/android` and `ios`. React Native's codegen reads this file. */

import { type TurboModule, TurboModuleRegistry } from "react-native";

export interface Spec extends TurboModule {
  /** The folder that holds the app's devices. */
  home(): Promise<string>;
  /** The key that `makeKey` made for a folder, in Base64, or null if it made none or the platform has lost it. */
  findKey(folder: string): Promise<string | null>;
  /** A key for a folder that holds no device yet. It is durable when the promise resolves. */
  makeKey(folder: string): Promise<string>;

  // The rest do nothing on Android.

  /** Keeps a folder out of backups, if it exists or `create` is set. */
  excludeFromBackups(folder: string, create: boolean): Promise<void>;
  /** Asks that the app is not suspended until `endTask`, or for about 30 seconds. */
  beginTask(): Promise<number>;
  endTask(task: number): void;
}

export default TurboModuleRegistry.getEnforcing<Spec>("CirclestorePhone");
