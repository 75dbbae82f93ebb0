// Keeps a token through reloads of its tab. A browser lets all files share their storage, so a page
// that is a file masks the token with a one-time pad, which only its own address holds.

import { hex, utf8 } from "./checksum.js";

/** Each pad begins with a name, which masks nothing. A served page needs no pad. */
const NAME_BYTES = 4;

export function storeToken(node, token) {
  const bytes = utf8(token);
  if (location.protocol === "file:") {
    const address = new URL(location);
    const pad = crypto.getRandomValues(new Uint8Array(NAME_BYTES + bytes.length));
    address.searchParams.set("pad", hex(pad));
    history.replaceState(history.state, "", address);
  }
  sessionStorage.setItem(keyOf(node), hex(masked(bytes)));
}

export function storedToken(node) {
  const stored = sessionStorage.getItem(keyOf(node));
  return stored && new TextDecoder().decode(masked(fromHex(stored)));
}

export const forgetToken = (node) => sessionStorage.removeItem(keyOf(node));

const keyOf = (node) => `token of ${node} ${hex(currentPad().slice(0, NAME_BYTES))}`;

const currentPad = () => fromHex(new URLSearchParams(location.search).get("pad") ?? "");

/** Masking twice gives the bytes back. */
function masked(bytes) {
  const pad = currentPad().slice(NAME_BYTES);
  return bytes.map((byte, at) => byte ^ (pad[at] ?? 0));
}

const fromHex = (text) => Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
