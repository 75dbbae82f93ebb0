// Where a query's time went, rule by rule, the costliest first.

import { bar, h, table } from "../dom.js";
import { highlight } from "../editor/highlight.js";
import { count, exact, seconds } from "../units.js";

export function profile({ rules, busy_seconds: total }) {
  const figure = (value) => h("span", { title: exact(value) }, count(value));
  const rows = rules.map((each) => [
    h("code.rule", each.line ? highlight(each.rule) : h("span.quiet", each.rule)),
    each.line ?? "",
    seconds(each.seconds),
    bar(total ? Math.min(1, each.seconds / total) : 0),
    figure(each.rows),
    figure(each.joined),
  ]);
  return table(["rule", "#line", "#time", "", "#rows", "#joined"], rows, "No rule has run.");
}
