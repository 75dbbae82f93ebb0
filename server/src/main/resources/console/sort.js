// Sorts the rows of a page as the engine would: numbers exactly, and symbols by their bytes.

import { withEveryByte } from "./symbol.js";

export const MOST_SORTED_ROWS = 200_000;

const KEYS = {
  number: BigInt,
  unsigned: BigInt,
  float: (text) => Number(text.replace("inf", "Infinity")),
  symbol: (text) => Array.from(withEveryByte(text), (byte) => String.fromCharCode(byte)).join(""),
};

/** Rows with equal values keep their order, so sorting by one column after another combines them. */
export function sorted(rows, column, type, descending) {
  const after = descending ? -1 : 1;
  return rows
    .map((row) => ({ row, key: KEYS[type](row[column]) }))
    .sort((a, b) => (a.key > b.key ? after : a.key < b.key ? -after : 0))
    .map(({ row }) => row);
}
