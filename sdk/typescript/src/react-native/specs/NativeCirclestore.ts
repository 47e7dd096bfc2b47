/** The C++ module in `sdk/react-native/cpp`. React Native's codegen reads this file. */

import { type TurboModule, TurboModuleRegistry } from "react-native";

export interface Spec extends TurboModule {
  /** Returns the number that stands for the device in the other calls. */
  open(
    request: number,
    folder: string,
    opening: string,
    hear: (request: number, json: string) => void,
  ): number;
  send(device: number, request: number, kind: string, json: string): void;
  tryQuery(device: number, sql: string, parameters: string): string | null;
  release(device: number): void;
  erase(request: number, folder: string, hear: (request: number, json: string) => void): void;
  /** React Native's `setImmediate` is a microtask, and its timers stop in the background. */
  afterQueuedMessages(work: () => void): void;
}

export default TurboModuleRegistry.getEnforcing<Spec>("Circlestore");
