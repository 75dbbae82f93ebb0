// Shown until this tab has a token.

import { home, token } from "./api.js";
import { card, h } from "./dom.js";

export function signInPage(proceed, complaint) {
  const field = h("input", { type: "password", required: "", autocomplete: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    token.set(field.value.trim());
    proceed();
  };
  const content = card(
    "Sign in",
    complaint && h("p.notice.bad", complaint),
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
