// Shows a symbol so that no two different ones look alike by their spaces or hidden characters.

import { h } from "./dom.js";

const HIDDEN = /[^\S ]|[\p{C}\p{Default_Ignorable_Code_Point}]/u;
const MISLEADING = /^$|^[" ]| $| {2}/;
const ESCAPES = { "\n": "\\n", "\r": "\\r", "\t": "\\t", '"': '\\"', "\\": "\\\\" };

/** An ordinary symbol as it is, and any other in quotes, with escapes. */
export function symbol(value) {
  // An accent that is a character of its own looks like one that is part of its letter.
  const hasLooseAccent = value !== value.normalize();
  if (!hasLooseAccent && !HIDDEN.test(value) && !MISLEADING.test(value)) return value;
  const isHidden = (each) => HIDDEN.test(each) || (hasLooseAccent && each > "~");
  const shown = [...value].map((each) => ESCAPES[each] ?? (isHidden(each) ? escaped(each) : each));
  return h("code.literal", `"${shown.join("")}"`);
}

/** A lone surrogate stands for a byte that is not UTF-8. */
function escaped(character) {
  const code = character.codePointAt(0);
  const isByte = code >= 0xdc80 && code <= 0xdcff;
  return isByte ? `\\x${(code & 0xff).toString(16)}` : `\\u{${code.toString(16)}}`;
}

/** In a page, a lone surrogate stands for a byte that is not UTF-8. */
export function withEveryByte(text) {
  const pieces = text.split(/([\udc80-\udcff])/u);
  const encoder = new TextEncoder();
  const bytes = new Uint8Array(3 * text.length);
  let length = 0;
  pieces.forEach((piece, at) => {
    if (at % 2) bytes[length++] = piece.charCodeAt(0) & 0xff;
    else length += encoder.encodeInto(piece, bytes.subarray(length)).written;
  });
  return bytes.slice(0, length);
}
