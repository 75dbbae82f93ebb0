// Keeps texts through reloads of a tab. A browser lets all files share their storage, so each text
// is encrypted under the token. Browsers encrypt asynchronously, so the page works on its own copies.

import { decrypt, encrypt, keyFrom } from "./bound-token.js";

const PREFIX = "private ";

const texts = new Map();
let holder;
let pending = Promise.resolve();

/** Reads what was stored under this token, and uses that token from now on. */
export function unlock(token) {
  if (token === holder) return pending;
  holder = token;
  return inTurn(() => Promise.allSettled(storedNames().map((name) => load(token, name))));
}

export const privateText = (name) => texts.get(name) ?? null;

/** A null removes the text. When the storage is full, `expendable` names go, first to last. */
export function keepPrivately(name, text, expendable = []) {
  texts.set(name, text);
  const token = holder;
  inTurn(async () => {
    if (texts.get(name) !== text) return;
    if (text === null) return sessionStorage.removeItem(PREFIX + name);
    const bytes = new Uint8Array(await encrypt(await keyOf(token, name), text));
    store(name, Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""), expendable);
  });
}

const inTurn = (work) => (pending = pending.then(work).catch(console.error));

const keyOf = (token, name) => keyFrom(token, `store ${name}`);

const storedNames = () =>
  Object.keys(sessionStorage)
    .filter((key) => key.startsWith(PREFIX))
    .map((key) => key.slice(PREFIX.length));

/** Fails for a text that another token or another page has written. */
async function load(token, name) {
  const bytes = Uint8Array.from(sessionStorage.getItem(PREFIX + name), (each) => each.charCodeAt());
  const text = await decrypt(await keyOf(token, name), bytes);
  if (!texts.has(name)) texts.set(name, text);
}

function store(name, encrypted, [first, ...others]) {
  try {
    sessionStorage.setItem(PREFIX + name, encrypted);
  } catch (error) {
    if (!first) throw error;
    sessionStorage.removeItem(PREFIX + first);
    store(name, encrypted, others);
  }
}
