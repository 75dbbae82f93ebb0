// Who the tab belongs to. Drafts outlast a token, so that an analyst can go on with a new one, but
// never pass to another analyst.

import { analystOf, home, token } from "./api.js";
import { lock } from "./private-storage.js";
import { forgetEveryToken } from "./stored-token.js";

const ANALYST_KEY = "analyst";

/** The last one that this page knew. The browser may bring the page back after another has come. */
let analyst = token.get() ? token.holder() : sessionStorage.getItem(ANALYST_KEY);

/** The cluster must have vouched for the token, since anyone can type one with another's name. */
export function signIn(vouched) {
  const name = analystOf(vouched);
  if (name !== analyst || name !== sessionStorage.getItem(ANALYST_KEY)) signOut();
  token.set(vouched);
  sessionStorage.setItem(ANALYST_KEY, name);
  analyst = name;
}

export function signOut() {
  token.forget();
  forgetEveryToken(home);
  lock();
  sessionStorage.removeItem(ANALYST_KEY);
  analyst = null;
}

/** For a page that the browser has kept. Says whether the tab has changed hands since. */
export function hasChangedHands() {
  const present = sessionStorage.getItem(ANALYST_KEY);
  if (present === analyst && token.get()) return false;
  lock({ kept: true });
  analyst = present;
  return true;
}
