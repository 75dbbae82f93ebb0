// Chooses the page that the address names, and keeps it fresh.
// A page is {element, title, refresh(cluster), unanswered(error)}; the last two are optional.

import { redeem, survey, token, UNAUTHENTICATED, UNAVAILABLE } from "./api.js";
import { datasetPage } from "./dataset.js";
import { badge, fitTables, patch } from "./dom.js";
import { draft } from "./editor/draft.js";
import { editorPage } from "./editor/page.js";
import { loadPage } from "./loads.js";
import { health, overviewPage } from "./overview.js";
import { unlock } from "./private-storage.js";
import { queryPage } from "./query/page.js";
import { hasChangedHands, signIn, signOut } from "./session.js";
import { signInPage, unusableLinkPage } from "./sign-in.js";

const REFRESH_MILLIS = 400;
const HIDDEN_REFRESH_MILLIS = 3000;

const main = document.querySelector("main");
const trouble = document.getElementById("trouble");
const summary = document.getElementById("health");
const user = document.getElementById("user");
const leaving = document.getElementById("sign-out");
let current;

async function route() {
  const [, code] = location.hash.match(/^#invitation=(\w+)$/) ?? [];
  let complaint;
  if (code) {
    history.replaceState(null, "", "#/");
    try {
      signIn(await redeem(code));
    } catch (error) {
      complaint = error.message;
    }
  }
  if (token.get()) await unlock(token.get());
  const [, query] = location.hash.match(/^#\/queries\/(\d+)$/) ?? [];
  const [, load] = location.hash.match(/^#\/loads\/(\d+)$/) ?? [];
  const [, dataset] = location.hash.match(/^#\/datasets\/([\w.@-]+)$/) ?? [];
  if (!token.get()) show(signInPage(route, complaint));
  else if (complaint) show(unusableLinkPage(route, leave, complaint));
  else if (dataset) show(datasetPage(dataset));
  else if (load) show(loadPage(load));
  else if (query) show(queryPage(query));
  else show(location.hash === "#/editor" ? editorPage() : overviewPage());
}

function leave() {
  if (draft.get().typed && !confirm("Sign out, and discard what you have typed?")) return;
  signOut();
  route();
}

async function show(page) {
  current = page;
  leaving.hidden = !token.get();
  if (!token.get()) patch(summary);
  if (!token.get() || user.textContent !== greeting()) patch(user);
  document.title = `${page.title} · Accrete`;
  main.replaceChildren(page.element);
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.hash === (location.hash || "#/"));
  }
  report(null);
  while (current === page && token.get()) {
    await refresh(page);
    const pause = document.hidden ? HIDDEN_REFRESH_MILLIS : REFRESH_MILLIS;
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

const greeting = () => `Signed in as ${token.holder()}`;

async function refresh(page) {
  try {
    const cluster = await survey();
    if (current !== page) return;
    patch(summary, health(cluster));
    patch(user, greeting());
    await page.refresh?.(cluster);
    report(null);
  } catch (error) {
    if (current !== page) return;
    if (error.status === UNAUTHENTICATED) {
      token.forget();
      show(signInPage(route, error.message));
    } else {
      if (error.status === UNAVAILABLE) {
        patch(summary, badge("down", error.kind === "no_quorum" ? "no quorum" : "no answer"));
        page.unanswered?.(error);
      }
      report(error.message);
    }
  }
}

/** What is on the page may be out of date meanwhile, so it fades. */
function report(message) {
  trouble.hidden = !message;
  trouble.textContent = message;
  document.body.classList.toggle("stale", Boolean(message));
}

new MutationObserver(fitTables).observe(main, {
  subtree: true,
  childList: true,
  characterData: true,
});
addEventListener("resize", fitTables);
addEventListener("hashchange", route);
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted || !hasChangedHands()) return;
  main.replaceChildren();
  route();
});
leaving.addEventListener("click", leave);
route();
