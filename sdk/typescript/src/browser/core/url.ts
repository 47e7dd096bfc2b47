/** Where the WebAssembly is: beside this file, or beside the bundle that has it. */

/** The development server of Vite 6 and 7 copies a package's scripts here, and leaves its other files behind. */
const VITES_COPIES = /^(.*?)\/(?:@fs\/.*|node_modules)\/\.vite\/deps\//;

export async function coreUrl(): Promise<string> {
  const { href } = new URL("./circlestore_wasm_bg.wasm", import.meta.url);
  const server = VITES_COPIES.exec(href)?.[1];
  if (server === undefined) return href;
  const question = `${server}/@id/circlestore/core.wasm?import&url`;
  const answer: { default: string } = await import(/* @vite-ignore */ /* webpackIgnore: true */ question);
  return new URL(answer.default, href).href;
}
