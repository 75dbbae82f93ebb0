// Colours a program's text. Errors are the compiler's business, so this need not be exact.

import { h } from "../dom.js";

const TOKEN = new RegExp(
  [
    String.raw`(?<comment>//.*|/\*[^]*?(?:\*/|$))`,
    String.raw`(?<literal>"(?:\\.|[^"\\\n])*"|\b\d[\w]*(?:\.\d+)?)`,
    String.raw`(?<keyword>(?<![\w)])\.[a-z]+|:-|\b(?:min|max|union|count|sum|mean)\b)`,
    String.raw`(?<relation>\b\w+(?=\())`,
  ].join("|"),
  "g",
);

export function highlight(text) {
  const pieces = [];
  let at = 0;
  for (const match of text.matchAll(TOKEN)) {
    const kind = Object.keys(match.groups).find((name) => match.groups[name]);
    pieces.push(text.slice(at, match.index), h(`span.${kind}`, match[0]));
    at = match.index + match[0].length;
  }
  return [...pieces, text.slice(at)];
}
