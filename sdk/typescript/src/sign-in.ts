/** The HTTP half of signing in. The core writes each request and reads each answer. */

import { CirclestoreError } from "./error.js";
import type { SignInOptions, SignInRequest } from "./types.js";

/** Takes a `SignInStep` of `circlestore-bindings`, which needs no device. */
export type TakeStep = (step: { signIn: string } & Record<string, unknown>) => Promise<unknown>;

const PATIENCE_MS = 30_000;
const IS_SAFE = /^(https:\/\/|http:\/\/(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(\/|$))/i;

async function post(service: string, body: string, allowPlain: boolean): Promise<string> {
  if (!IS_SAFE.test(service) && !(allowPlain && /^http:\/\//i.test(service))) {
    const problem = `${service} is no address for signing in; use https://, or http:// on this machine`;
    throw new CirclestoreError("SignInUnavailable", problem);
  }
  const patience = new AbortController();
  const timer = setTimeout(() => patience.abort(), PATIENCE_MS);
  try {
    const request = { method: "POST", body, redirect: "error", signal: patience.signal } as const;
    return await (await fetch(service, request)).text();
  } catch (error) {
    throw new CirclestoreError("SignInUnavailable", `no answer came from ${service} (${error}); try again`);
  } finally {
    clearTimeout(timer);
  }
}

/** The code to join with. The core has checked its kind. */
export async function fetchCode(
  take: TakeStep,
  { service, attempt, token }: SignInRequest,
  { lost = false, allowPlain = false }: SignInOptions,
): Promise<string> {
  const secret = attempt?.secret;
  const request = (await take({ signIn: "request", secret, token, lost })) as string;
  const answer = await post(service, request, allowPlain);
  return (await take({ signIn: "open", secret, answer, lost })) as string;
}

/** `next` gives the next request for the answers so far, and with the last one the outbox id. */
export async function approve(
  service: string,
  allowPlain: boolean,
  next: (answers: string[]) => Promise<string[]>,
): Promise<string> {
  const [inquiry] = await next([]);
  const first = await post(service, inquiry!, allowPlain);
  const [approval, id] = await next([first]);
  await next([first, await post(service, approval!, allowPlain)]);
  return id!;
}
