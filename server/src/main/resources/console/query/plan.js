// The stages that have been planned so far, with the tuples that each rule has joined.

import { bar, h } from "../dom.js";
import { highlight } from "../editor/highlight.js";
import { count, exact, seconds } from "../units.js";

export function plan({ stages }) {
  if (!stages.length) return h("p.quiet", "No stage has run.");
  const most = Math.max(1, ...stages.flatMap((stage) => stage.rules.map((each) => each.joined)));
  const ruleRow = ({ rule, joined }) =>
    h(
      "div.rule",
      h("code", highlight(rule)),
      bar(joined / most),
      h("span", { title: exact(joined) }, count(joined)),
    );
  return stages.map(({ title, seconds: length, sealed, rules }) =>
    h(
      "div.planned",
      h("div.row", h("strong.grow", title), h("span.quiet", seconds(length), !sealed && " so far")),
      rules.filter((each) => each.joined || each.rule !== title).map(ruleRow),
    ),
  );
}
