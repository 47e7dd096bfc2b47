/** A real OpenID Connect provider on loopback, and an app's side of the code flow with PKCE. */

import { createHash, generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

// It is installed with the TypeScript SDK's tools.
const { resolve } = createRequire(new URL("../typescript/package.json", import.meta.url));
const { default: OidcProvider } = await import(pathToFileURL(resolve("oidc-provider")));

/** Nothing is sent there: `logIn` takes the code from the redirect. */
const REDIRECT = "http://127.0.0.1/logged-in";
const CLIENTS = ["larkspur", "payroll"];

export class Provider {
  #server = createServer();

  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.issuer = `http://127.0.0.1:${this.#server.address().port}`;
    const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
    const client = { redirect_uris: [REDIRECT], token_endpoint_auth_method: "none" };
    const provider = new OidcProvider(this.issuer, {
      clients: CLIENTS.map((client_id) => ({ client_id, ...client })),
      jwks: { keys: [privateKey.export({ format: "jwk" })] },
      cookies: { keys: [randomBytes(32).toString("hex")] },
      findAccount: (_, accountId) => ({ accountId, claims: () => ({ sub: accountId }) }),
      pkce: { required: () => true },
      ttl: { AccessToken: 3000, Grant: 3000, IdToken: 3000, Interaction: 3000, Session: 3000 },
    });
    this.#server.on("request", provider.callback());
    return this;
  }

  stop() {
    this.#server.close();
    this.#server.closeAllConnections();
  }

  /** Fills in the provider's forms as a person would, and returns the ID token. */
  async logIn(staffId, nonce, client_id = CLIENTS[0]) {
    const cookies = new Map();
    const visit = async (url, form) => {
      const headers = { cookie: [...cookies.values()].join("; ") };
      const post = form && { method: "POST", body: new URLSearchParams(form) };
      const response = await fetch(new URL(url, this.issuer), { headers, redirect: "manual", ...post });
      for (const [pair] of response.headers.getSetCookie().map((it) => it.split(";")))
        cookies.set(pair.split("=")[0], pair);
      const text = await response.text();
      if (response.status >= 400) throw new Error(`the provider said ${text}`);
      return response.headers.get("location") ?? text;
    };
    const code_verifier = randomBytes(32).toString("base64url");
    const app = { client_id, redirect_uri: REDIRECT };
    const request = new URLSearchParams({
      ...app,
      response_type: "code",
      scope: "openid",
      nonce,
      code_challenge: createHash("sha256").update(code_verifier).digest("base64url"),
      code_challenge_method: "S256",
    });
    let page = await visit(`/auth?${request}`);
    for (const form of [{ prompt: "login", login: staffId, password: "any" }, { prompt: "consent" }])
      page = await visit(await visit(page, form));
    const code = new URL(page).searchParams.get("code");
    const tokens = await visit("/token", { ...app, grant_type: "authorization_code", code, code_verifier });
    return JSON.parse(tokens).id_token;
  }
}
