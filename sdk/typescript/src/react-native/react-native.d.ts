/** What the SDK uses of React Native, so that building it needs no copy. */
declare module "react-native" {
  export interface TurboModule {}
  export const TurboModuleRegistry: { getEnforcing<T extends TurboModule>(name: string): T };
  export const Platform: { OS: string };
  export const AppState: {
    currentState: string | null | undefined;
    addEventListener(type: "change", listener: (state: string) => void): { remove(): void };
  };
}
