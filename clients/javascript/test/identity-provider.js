// Runs an OpenID Connect provider on loopback until it is killed, and writes its issuer to the file in the argument.
// A client's id is its signature algorithm and its tokens' lifetime in seconds, such as ES256-600, and its secret is "test".
/** @import {AddressInfo} from "node:net" */
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";

// A variable keeps the type checker from requiring the package, which only this process needs.
const PACKAGE_NAME = "oidc-provider";
const { default: Provider } = await import(PACKAGE_NAME);

const SCOPES = ["query", "hold", "carrier", "write", "feed", "monitor", "admin"];
const KEY_PAIRS = [
  generateKeyPairSync("rsa", { modulusLength: 2048 }),
  generateKeyPairSync("ec", { namedCurve: "P-256" }),
];

const server = createServer();
await once(server.listen(0, "127.0.0.1"), "listening");
const issuer = `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`;
const provider = new Provider(issuer, {
  jwks: { keys: KEY_PAIRS.map(({ privateKey }) => privateKey.export({ format: "jwk" })) },
  clients: ["RS256-600", "ES256-600", "ES256-3"].map((id) => ({
    client_id: id,
    client_secret: "test",
    token_endpoint_auth_method: "client_secret_post",
    grant_types: ["client_credentials"],
    redirect_uris: [],
    response_types: [],
  })),
  ttl: {
    /** @type {(context: unknown, token: unknown, client: {clientId: string}) => number} */
    ClientCredentials: (_context, _token, { clientId }) => Number(clientId.split("-")[1]),
  },
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      defaultResource: () => "urn:skyline",
      /** @type {(context: unknown, resource: string, client: {clientId: string}) => object} */
      getResourceServerInfo: (_context, resource, { clientId }) => ({
        audience: resource.replace("urn:", ""),
        scope: SCOPES.join(" "),
        accessTokenFormat: "jwt",
        jwt: { sign: { alg: clientId.split("-")[0] } },
      }),
    },
  },
  /** @type {(context: {oidc: {body: {padding?: string}}}) => object} */
  extraTokenClaims: (context) => ({ carrier_id: "acme", groups: "g".repeat(Number(context.oidc.body.padding ?? 0)) }),
});
server.on("request", provider.callback());
writeFileSync(process.argv[2], issuer);
