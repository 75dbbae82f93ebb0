// Keeps a token through reloads of its tab. A browser lets all files share their storage, and read
// the addresses in their tab's history. So a page that is a file masks the token with a one-time
// pad, which it keeps in the state of its own entries in the history. No other page can read that.

import { hex, utf8 } from "./checksum.js";

/** Each pad begins with a name, which masks nothing. A served page needs no pad. */
const NAME_BYTES = 4;

/** In hexadecimal. */
let pad = history.state?.pad ?? "";

export function storeToken(node, token) {
  const bytes = utf8(token);
  if (location.protocol === "file:") {
    pad = hex(crypto.getRandomValues(new Uint8Array(NAME_BYTES + bytes.length)));
    keepPad();
  }
  sessionStorage.setItem(keyOf(node), hex(masked(bytes)));
}

export function storedToken(node) {
  keepPad();
  const stored = sessionStorage.getItem(keyOf(node));
  return stored && new TextDecoder().decode(masked(fromHex(stored)));
}

export const forgetToken = (node) => sessionStorage.removeItem(keyOf(node));

/** Also those of the tab's earlier pages, to which Back would lead. */
export function forgetEveryToken(node) {
  for (const key of Object.keys(sessionStorage)) {
    if (key.startsWith(`token of ${node} `)) sessionStorage.removeItem(key);
  }
}

/** Following a link makes an entry that has no state. */
function keepPad() {
  if (pad && history.state?.pad !== pad) history.replaceState({ ...history.state, pad }, "");
}

const keyOf = (node) => `token of ${node} ${pad.slice(0, 2 * NAME_BYTES)}`;

/** Masking twice gives the bytes back. */
function masked(bytes) {
  const mask = fromHex(pad).slice(NAME_BYTES);
  return bytes.map((byte, at) => byte ^ (mask[at] ?? 0));
}

const fromHex = (text) => Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
