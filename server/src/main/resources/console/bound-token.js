// Without TLS, any user of a machine can listen on a dead node's loopback port. So the token itself
// is not sent there, and a reply must prove its origin: see "Tokens without TLS" in docs/reference/api.md.

const LOOPBACK = /^(127(\.\d+){3}|\[::1\])$/;

/** The address to which a token for this origin is bound, unless it is sent as it is. */
function boundAddress(origin) {
  const { protocol, hostname, port } = new URL(origin);
  const host = hostname === "localhost" ? "127.0.0.1" : hostname;
  if (protocol !== "http:" || !LOOPBACK.test(host)) return undefined;
  return `${host.replace(/[[\]]/g, "")}:${port || 80}`;
}

/** Whether the token is safe at a node that another named. Browsers sign only on loopback pages. */
export function isSafeToAsk(origin) {
  const { protocol, hostname } = new URL(origin);
  return protocol === "https:" || (isSecureContext && LOOPBACK.test(hostname));
}

export async function bindToNode(token, origin, signal) {
  const address = boundAddress(origin);
  if (!address) return token;

  const { nonce } = await (await fetch(`${origin}/health`, { signal })).json();
  return bind(token, address, nonce);
}

async function bind(token, address, nonce) {
  return `${token.slice(0, token.lastIndexOf(".") + 1)}~${await sign(token, `${address} ${nonce}`)}`;
}

/** Fails unless a node listens at this origin now. */
export async function mustBeNode(token, origin, challenge, signal) {
  const proof = await expectedProof(token, origin, challenge);
  if (!proof) return;
  const greeting = await bind(token, boundAddress(origin), "");
  const headers = { Authorization: `Bearer ${encodeURI(greeting)}`, "Accrete-Challenge": challenge };
  const response = await fetch(`${origin}/health`, { headers, signal });
  if (response.headers.get("Accrete-Proof") !== proof) throw new Error("it is not a node");
}

/** What a node at this origin answers to the challenge, or undefined if it need not. */
export async function expectedProof(token, origin, challenge) {
  const address = boundAddress(origin);
  return address && token ? sign(token, `reply ${address} ${challenge}`) : undefined;
}

async function sign(token, text) {
  const utf8 = (each) => new TextEncoder().encode(each);
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", utf8(token), hmac, false, ["sign"]);
  const signature = new Uint8Array(await crypto.subtle.sign(hmac, key, utf8(text)));
  return [...signature].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}
