// The HTTP API. The page outlives the node that served it: a request that gets no answer goes to
// the next node. The token never enters an address.

import { bindToNode, concealed, expectedProof, isSafeToAsk, isTokenOf } from "./bound-token.js";
import { checkedFetch } from "./checksum.js";
import { notePosition, positionHeader } from "./position.js";
import { forgetToken, storedToken, storeToken } from "./stored-token.js";

export const UNAUTHENTICATED = 401;
export const NOT_FOUND = 404;
export const UNAVAILABLE = 503;

const NOT_A_NODE = "the answer is not from a node of this cluster";

const SILENCE_MILLIS = 1500;
const COSTLY_SILENCE_MILLIS = 30_000;

/** The node that served the page or, for a page that is a file, the one that its link names. */
export const home =
  location.protocol === "file:"
    ? `http://${new URLSearchParams(location.search).get("node")}`
    : location.origin;

const NODES_KEY = `addresses of ${home}`;

/** Any file can write the stored nodes, so they cannot choose TLS, where the whole token is sent. */
const originOf = (node) => `${new URL(home).protocol}//${node}`;

/** Those that failed come last. */
const origins = new Set(
  [home, ...(JSON.parse(sessionStorage.getItem(NODES_KEY)) ?? []).map(originOf)].filter(
    (origin) => origin === location.origin || isSafeToAsk(origin),
  ),
);
const boundTokens = new Map();

export class Refusal extends Error {
  constructor(status, { kind, message, diagnostics = [] }) {
    super(message);
    this.status = status;
    this.kind = kind;
    this.diagnostics = diagnostics;
  }
}

/** The name that a token begins with. It means something only once a node has taken the token. */
export const analystOf = (whole) => whole.split(".").slice(0, -2).join(".");

export const token = {
  get: () => storedToken(home),
  set: (value) => storeToken(home, value),
  holder: () => analystOf(token.get()),
  forget() {
    boundTokens.clear();
    forgetToken(home);
  },
};

/** Fails unless the cluster takes this token, which need not be the tab's. */
export const verify = (whole) => call("GET", "cluster", undefined, SILENCE_MILLIS, whole);

export const get = (path) => call("GET", path, undefined, SILENCE_MILLIS);

export const getRows = (path) => call("GET", path, undefined, COSTLY_SILENCE_MILLIS);

export const post = (path, body) => call("POST", path, JSON.stringify(body), COSTLY_SILENCE_MILLIS);

/** Lets the cluster tell the copies of a change from a new request. */
export const newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export async function survey() {
  const cluster = await get("cluster");
  const named = cluster.nodes.map((node) => node.id);
  for (const origin of named.map(originOf).filter(isSafeToAsk)) origins.add(origin);
  sessionStorage.setItem(NODES_KEY, JSON.stringify(named));
  return cluster;
}

/** An impostor that could choose the token could also read the requests that it encrypts. */
export async function redeem(code) {
  const given = (await ask(home, "invitations/redeem", code, { method: "POST" })).token;
  if (!(await isTokenOf(code, given, home))) throw new Error(NOT_A_NODE);
  return given;
}

async function call(method, path, body, silence, whole = token.get()) {
  if (!whole) throw new Refusal(UNAUTHENTICATED, { message: "This tab has been signed out." });
  // Each node is tried twice, the second time with more patience.
  const attempts = [silence, 4 * silence].flatMap((limit) => [...origins].map((at) => [at, limit]));
  let reason = "no node answers";
  let kind;
  let doubted;
  for (const [origin, limit] of attempts) {
    const attempt = new AbortController();
    if (limit === COSTLY_SILENCE_MILLIS) abortIfFrozen(origin, attempt);
    try {
      const signal = AbortSignal.any([AbortSignal.timeout(limit), attempt.signal]);
      const send = (bearer) => ask(origin, path, bearer, { method, body, signal }, whole);
      return await withToken(whole, origin, signal, send);
    } catch (error) {
      // An impostor can send a 401 too, so one without a proof is believed last.
      if (error.unproven) doubted = error;
      else if (error instanceof Refusal && error.status !== UNAVAILABLE) throw error;
      else if (error instanceof Refusal) ({ message: reason, kind } = error);
      origins.delete(origin);
      origins.add(origin);
      if (error.kind === "no_quorum") break;
    } finally {
      attempt.abort();
    }
  }
  const message = `The cluster cannot answer now: ${reason}.`;
  throw doubted ?? new Refusal(UNAVAILABLE, { kind, message });
}

/** Costly work is waited for only at a node that answers other requests meanwhile. */
function abortIfFrozen(origin, attempt) {
  const probe = () => fetch(`${origin}/health`, { signal: AbortSignal.timeout(SILENCE_MILLIS) });
  const timer = setInterval(() => probe().catch(() => attempt.abort()), SILENCE_MILLIS);
  attempt.signal.addEventListener("abort", () => clearInterval(timer));
}

/** A node that has restarted refuses the token that was bound to its earlier process. */
async function withToken(whole, origin, signal, send) {
  const known = boundTokens.get(origin);
  if (known?.token === whole) {
    try {
      return await send(known.bound);
    } catch (error) {
      if (error.status !== UNAUTHENTICATED) throw error;
    }
  }
  const bound = await bindToNode(whole, origin, signal);
  boundTokens.set(origin, { token: whole, bound });
  return send(bound);
}

/** Given the whole token, it believes only a reply that is from a node. */
async function ask(origin, path, bearer, request, whole) {
  const challenge = newRequestId();
  const headers = {
    Authorization: `Bearer ${encodeURI(bearer)}`,
    "Accrete-Challenge": challenge,
    ...positionHeader(),
  };
  const url = new URL(`${origin}/api/v1/${path}`);
  const sent = await concealed(whole, bearer, url, { ...request, headers });
  const response = await checkedFetch(sent.url, sent.request);
  const proof = await expectedProof(whole, origin, challenge);
  const unproven = proof && proof !== response.headers.get("Accrete-Proof");
  if (unproven && response.status !== UNAUTHENTICATED) {
    throw new Error(NOT_A_NODE);
  }
  if (response.ok) notePosition(response);
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Refusal(response.status, answer), { unproven });
  return answer;
}
