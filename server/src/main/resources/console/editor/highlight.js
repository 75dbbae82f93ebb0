// Colours a rule's text. Errors are the compiler's business, so this need not be exact.

import { h } from "../dom.js";

export const TOKENS = {
  comment: /\/\/.*/,
  literal: /"(?:\\.|[^"\\\n])*"|\b\d\w*(?:\.\d+)?/,
  keyword: /(?<![\w)])\.[a-z]+|:-|\b(?:min|max|union|count|sum|mean|median|quantile|stddev|order by|limit)\b/,
  relation: /\b\w+(?=\()/,
};

const ANY_TOKEN = new RegExp(
  Object.entries(TOKENS)
    .map(([kind, pattern]) => `(?<${kind}>${pattern.source})`)
    .join("|"),
  "g",
);

export function highlight(text) {
  const pieces = [];
  let at = 0;
  for (const match of text.matchAll(ANY_TOKEN)) {
    const kind = Object.keys(match.groups).find((name) => match.groups[name]);
    pieces.push(text.slice(at, match.index), h(`span.${kind}`, match[0]));
    at = match.index + match[0].length;
  }
  return [...pieces, text.slice(at)];
}
