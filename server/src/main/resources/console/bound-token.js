// Without TLS, any user of a machine can listen on a dead node's loopback port. So the token itself
// is not sent there, and a reply must prove its origin: see "Tokens without TLS" in docs/reference/api.md.

import { hex, utf8 } from "./checksum.js";

const LOOPBACK = /^(127(\.\d+){3}|\[::1\])$/;

const IV_BYTES = 12;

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

/** Encrypts a request's target and body, since the port may change hands at any moment. */
export async function concealed(token, bound, url, request) {
  if (!token || !boundAddress(url.origin)) return { url, request };

  const key = await keyFrom(token, `encrypt ${bound}`);
  const target = hex(await encrypt(key, url.pathname + url.search));
  const headers = { ...request.headers, "Accrete-Target": target };
  const body = request.body && (await encrypt(key, request.body));
  return { url: `${url.origin}/api/v1/encrypted`, request: { ...request, headers, body } };
}

export async function keyFrom(token, purpose) {
  const secret = await hmac(token, purpose);
  return crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
}

export async function encrypt(key, text) {
  const iv = crypto.getRandomValues(new Uint8Array(IV_BYTES));
  const encrypted = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, utf8(text));
  return new Blob([iv, encrypted]).arrayBuffer();
}

export async function decrypt(key, bytes) {
  const algorithm = { name: "AES-GCM", iv: bytes.subarray(0, IV_BYTES) };
  const decrypted = await crypto.subtle.decrypt(algorithm, key, bytes.subarray(IV_BYTES));
  return new TextDecoder().decode(decrypted);
}

/** The second half of a link's code is the token's signature of the first. */
export async function isTokenOf(code, token, origin) {
  if (!boundAddress(origin)) return true;
  const random = code.slice(0, 32);
  return code === random + (await sign(token, `invitation ${random}`)).slice(0, 32);
}

/** What a node at this origin answers to the challenge, or undefined if it need not. */
export async function expectedProof(token, origin, challenge) {
  const address = boundAddress(origin);
  return address && token ? sign(token, `reply ${address} ${challenge}`) : undefined;
}

const sign = async (token, text) => hex(await hmac(token, text));

async function hmac(token, text) {
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", utf8(token), algorithm, false, ["sign"]);
  return crypto.subtle.sign(algorithm, key, utf8(text));
}
