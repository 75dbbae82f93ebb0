// The HTTP API. The page outlives the node that served it: a request that gets no answer goes to
// the next node. The token never enters an address.

import { bindToNode, expectedProof, isSafeToAsk, mustBeNode } from "./bound-token.js";
import { checkedFetch } from "./checksum.js";

export const UNAUTHENTICATED = 401;
export const UNAVAILABLE = 503;

const SILENCE_MILLIS = 1500;
const COSTLY_SILENCE_MILLIS = 30_000;

/** Those that failed come last. */
const origins = new Set([location.origin]);
const boundTokens = new Map();

/** When this page's own node has restarted it is asked first again, which renews what is stored. */
let ownPid;

export class Refusal extends Error {
  constructor(status, { kind, message, diagnostics = [] }) {
    super(message);
    this.status = status;
    this.kind = kind;
    this.diagnostics = diagnostics;
  }
}

let wholeToken;

/**
 * Whoever takes this node's port can serve a page that reads the tab's storage. So without TLS the
 * storage holds only the token that is bound to this node's process, which `restore` exchanges.
 */
export const token = {
  get: () => wholeToken,
  set: (value) => (wholeToken = value),
  /** The name that the token begins with. It means something only once a node has taken the token. */
  holder: () => wholeToken.split(".").slice(0, -2).join("."),
  forget() {
    wholeToken = undefined;
    sessionStorage.removeItem("token");
  },
  async restore() {
    const stored = sessionStorage.getItem("token");
    if (!stored?.includes(".~")) return token.set(stored);
    const { url } = await ask(location.origin, "invitations", stored, { method: "POST" });
    await redeem(url.split("#invitation=")[1]);
  },
};

export const get = (path) => call("GET", path, undefined, SILENCE_MILLIS);

export const getRows = (path) => call("GET", path, undefined, COSTLY_SILENCE_MILLIS);

export const post = (path, body) => call("POST", path, JSON.stringify(body), COSTLY_SILENCE_MILLIS);

/** Lets the cluster tell the copies of a change from a new request. */
export const newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export async function survey() {
  const cluster = await get("cluster");
  const named = cluster.nodes.map((node) => `${location.protocol}//${node.id}`);
  for (const origin of named.filter(isSafeToAsk)) origins.add(origin);
  const pid = cluster.nodes.find((node) => node.id === location.host)?.pid;
  if (pid !== ownPid) putFirst(location.origin);
  ownPid = pid;
  return cluster;
}

function putFirst(origin) {
  const all = [origin, ...origins];
  origins.clear();
  for (const each of all) origins.add(each);
}

export async function redeem(code) {
  token.set((await ask(location.origin, "invitations/redeem", code, { method: "POST" })).token);
}

async function call(method, path, body, silence) {
  // Each node is tried twice, the second time with more patience.
  const attempts = [silence, 4 * silence].flatMap((limit) => [...origins].map((at) => [at, limit]));
  let reason = "no node answers";
  let kind;
  let doubted;
  for (const [origin, limit] of attempts) {
    try {
      const signal = AbortSignal.timeout(limit);
      if (body) await mustBeNode(token.get(), origin, newRequestId(), signal);
      const send = (bearer) => ask(origin, path, bearer, { method, body, signal }, token.get());
      return await withToken(origin, signal, send);
    } catch (error) {
      // An impostor can send a 401 too, so one without a proof is believed last.
      if (error.unproven) doubted = error;
      else if (error instanceof Refusal && error.status !== UNAVAILABLE) throw error;
      else if (error instanceof Refusal) ({ message: reason, kind } = error);
      origins.delete(origin);
      origins.add(origin);
      if (error.kind === "no_quorum") break;
    }
  }
  const message = `The cluster cannot answer now: ${reason}.`;
  throw doubted ?? new Refusal(UNAVAILABLE, { kind, message });
}

/** A node that has restarted refuses the token that was bound to its earlier process. */
async function withToken(origin, signal, send) {
  const known = boundTokens.get(origin);
  if (known?.token === token.get()) {
    try {
      return await send(known.bound);
    } catch (error) {
      if (error.status !== UNAUTHENTICATED) throw error;
    }
  }
  const bound = await bindToNode(token.get(), origin, signal);
  boundTokens.set(origin, { token: token.get(), bound });
  if (origin === location.origin) sessionStorage.setItem("token", bound);
  return send(bound);
}

/** Given the whole token, it believes only a reply that is from a node. */
async function ask(origin, path, bearer, request, whole) {
  const challenge = newRequestId();
  const headers = { Authorization: `Bearer ${encodeURI(bearer)}`, "Accrete-Challenge": challenge };
  const response = await checkedFetch(`${origin}/api/v1/${path}`, { ...request, headers });
  const proof = await expectedProof(whole, origin, challenge);
  const unproven = proof && proof !== response.headers.get("Accrete-Proof");
  if (unproven && response.status !== UNAUTHENTICATED) {
    throw new Error("the answer is not from a node of this cluster");
  }
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Refusal(response.status, answer), { unproven });
  return answer;
}
