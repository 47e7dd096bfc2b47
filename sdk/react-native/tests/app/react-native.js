/** Stands in for React Native's JavaScript, and for the module that is written in Kotlin and Objective-C. */

const timers = new Set();
let lastTimer = 0;
Object.assign(globalThis, {
  setTimeout(work, milliseconds = 0) {
    const timer = ++lastTimer;
    timers.add(timer);
    host.later(() => timers.delete(timer) && work(), milliseconds);
    return timer;
  },
  clearTimeout: (timer) => timers.delete(timer),
  queueMicrotask: (work) => void Promise.resolve().then(work),
  performance: { now: host.now },
});

export const Platform = { OS: "ios" };

const listeners = new Set();
export const AppState = {
  currentState: "active",
  addEventListener(_, listener) {
    listeners.add(listener);
    return { remove: () => listeners.delete(listener) };
  },
  /** @param {string} state */
  become(state) {
    this.currentState = state;
    listeners.forEach((listener) => listener(state));
  },
};

/** @param {string} folder */
const keyFile = (folder) => `${host.folder}/${folder.split("/").at(-1)}.key`;
export const phone = {
  home: async () => host.folder,
  findKey: async (folder) => host.load(keyFile(folder)),
  async makeKey(folder) {
    const key = btoa(String.fromCharCode(...Uint8Array.from({ length: 32 }, () => 256 * Math.random())));
    host.save(keyFile(folder), key);
    return key;
  },
  async excludeFromBackups() {},
  beginTask: async () => 1,
  endTask() {},
};

// React Native also looks each of a module's methods up only once.
const modules = { Circlestore: { ...host.turboModule }, CirclestorePhone: phone };
export const TurboModuleRegistry = { getEnforcing: (name) => modules[name] };
