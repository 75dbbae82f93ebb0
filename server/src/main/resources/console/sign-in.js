// Shown until this tab has a token.

import { home, token, verify } from "./api.js";
import { card, h, patch } from "./dom.js";
import { signIn } from "./session.js";

export function signInPage(proceed, complaint) {
  const field = h("input", { type: "password", required: "", autocomplete: "off" });
  const notice = h("div", complaint && h("p.notice.bad", complaint));
  const onsubmit = async (event) => {
    event.preventDefault();
    const given = field.value.trim();
    field.value = "";
    try {
      await verify(given);
    } catch (error) {
      return patch(notice, h("p.notice.bad", error.message));
    }
    signIn(given);
    proceed();
  };
  const content = card(
    "Sign in",
    notice,
    h("p", "This command gives you a link that signs you in:"),
    h("pre.listing", `accrete console --cluster ${home}`),
    h(
      "form.row",
      { onsubmit },
      h("label.grow", "Or paste your token", field),
      h("button", "Sign in"),
    ),
  );
  return { title: "Sign in", element: h("div.narrow", content) };
}

/** For a link that signed nobody in, in a tab that has a token. */
export function unusableLinkPage(proceed, signOut, complaint) {
  const analyst = token.holder();
  const content = card(
    "This link did not sign you in",
    h("p.notice.bad", complaint),
    h("p", `The tab is still signed in as ${analyst}.`),
    h(
      "div.row",
      h("button", { onclick: proceed }, `Go on as ${analyst}`),
      h("button", { onclick: signOut }, "Sign out"),
    ),
  );
  return { title: "Sign in", element: h("div.narrow", content) };
}
