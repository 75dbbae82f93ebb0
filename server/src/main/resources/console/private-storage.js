// Keeps texts through reloads of a tab. A browser lets all files share their storage, so a page that
// is a file encrypts each text under the token. That is asynchronous, so it works on its own copies.

import { decrypt, encrypt, keyFrom } from "./bound-token.js";

const PREFIX = "private ";

/** A served page has its own storage. At an http:// address it may have no means to encrypt. */
const IS_SHARED = location.protocol === "file:";

const texts = new Map();
let holder;
let pending = Promise.resolve();

/** Reads what was stored under this token, and uses that token from now on. */
export function unlock(token) {
  if (token === holder) return pending;
  holder = token;
  return inTurn(() => Promise.allSettled(storedNames().map((name) => load(token, name))));
}

/** Drops the texts in memory. Those in the tab's storage go too, unless they are `kept`. */
export function lock({ kept = false } = {}) {
  texts.clear();
  holder = undefined;
  if (!kept) for (const name of storedNames()) sessionStorage.removeItem(PREFIX + name);
}

export const privateText = (name) => texts.get(name) ?? null;

/** A null removes the text. When the storage is full, `expendable` names go, first to last. */
export function keepPrivately(name, text, expendable = []) {
  if (!holder) return;
  texts.set(name, text);
  const token = holder;
  inTurn(async () => {
    if (texts.get(name) !== text) return;
    if (text === null) return sessionStorage.removeItem(PREFIX + name);
    const value = IS_SHARED ? await encrypted(token, name, text) : text;
    if (texts.has(name)) store(name, value, expendable);
  });
}

const inTurn = (work) => (pending = pending.then(work).catch(console.error));

const keyOf = (token, name) => keyFrom(token, `store ${name}`);

const storedNames = () =>
  Object.keys(sessionStorage)
    .filter((key) => key.startsWith(PREFIX))
    .map((key) => key.slice(PREFIX.length));

async function encrypted(token, name, text) {
  const bytes = new Uint8Array(await encrypt(await keyOf(token, name), text));
  return Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
}

/** Fails for a text that another token or another page has written. */
async function decrypted(token, name, stored) {
  const bytes = Uint8Array.from(stored, (each) => each.charCodeAt());
  return decrypt(await keyOf(token, name), bytes);
}

async function load(token, name) {
  const stored = sessionStorage.getItem(PREFIX + name);
  const text = IS_SHARED ? await decrypted(token, name, stored) : stored;
  if (token === holder && !texts.has(name)) texts.set(name, text);
}

function store(name, value, [first, ...others]) {
  try {
    sessionStorage.setItem(PREFIX + name, value);
  } catch (error) {
    if (!first) throw error;
    sessionStorage.removeItem(PREFIX + first);
    store(name, value, others);
  }
}
