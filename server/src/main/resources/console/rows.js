// One relation's rows, a page at a time, with a download of all of them as CSV.

import { getRows } from "./api.js";
import { button, h, patch, table } from "./dom.js";
import { symbol } from "./symbol.js";
import { exact, several } from "./units.js";

const PAGE_ROWS = 20;

/** A download is put together in the tab's memory. */
const MOST_DOWNLOADED_CHARACTERS = 500_000_000;

/**
 * `path` is the API's address of the relation's pages, ending in ? or &. It must name rows that
 * cannot change, `rows` of them. If they are `partial`, the count and the file's name say so.
 */
export function rowBrowser({ name, columns, rows: total, path, partial = false }) {
  const [position, content, errors] = [h("span.quiet"), h("div"), h("div")];
  const headings = columns.map((each) => (each.type === "symbol" ? "" : "#") + each.name);
  const lastPage = Math.max(0, Math.ceil(total / PAGE_ROWS) - 1);
  let page = 0;

  /** The server shortens a page of long symbols, so one request may not be enough. */
  async function* read(from, to) {
    while (from < to) {
      const { rows } = await getRows(`${path}from=${from}&limit=${Math.min(to - from, 65_536)}`);
      if (!rows.length) throw new Error(`${name} has changed; open this page again.`);
      from += rows.length;
      yield rows;
    }
  }

  async function show(wanted) {
    const next = Math.min(Math.max(wanted, 0), lastPage);
    const [from, to] = [next * PAGE_ROWS, Math.min(total, (next + 1) * PAGE_ROWS)];
    const rows = [];
    for await (const some of read(from, to)) rows.push(...some);
    page = next;
    const range = lastPage > 0 ? `${exact(from + 1)}–${exact(to)} of ` : "";
    patch(position, range + several(total, "row") + (partial ? " so far" : ""));
    const cell = (value, at) => (columns[at].type === "symbol" ? symbol(value) : value);
    const cells = rows.map((row) => row.map(cell));
    patch(content, table(headings, cells, "No rows."));
    patch(errors);
  }

  async function download() {
    const pieces = [columns.map((each) => each.name).join(",") + "\n"];
    let characters = 0;
    for await (const rows of read(0, total)) {
      const text = rows.map((row) => csvLine(row, columns)).join("");
      pieces.push(withEveryByte(text));
      characters += text.length;
      if (characters > MOST_DOWNLOADED_CHARACTERS) {
        throw new Error(`${name} is too large for a browser; use the accrete command or Python.`);
      }
    }
    const href = URL.createObjectURL(new Blob(pieces, { type: "text/csv" }));
    h("a", { href, download: `${name}${partial ? ".partial" : ""}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  const pager = lastPage > 0 && [
    button("button", "First", errors, () => show(0)),
    button("button", "Previous", errors, () => show(page - 1)),
    button("button", "Next", errors, () => show(page + 1)),
    button("button", "Last", errors, () => show(lastPage)),
  ];
  show(0).catch((error) => patch(errors, h("pre.notice.bad", error.message)));
  return h(
    "div.output",
    h("div.row.wrapping", h("strong.grow", name), position),
    content,
    errors,
    h("div.row.pager", pager, h("span.grow"), button("button", "Download", errors, download)),
  );
}

/** Every symbol is quoted, so that no row is taken for a comment or a blank line. */
function csvLine(values, columns) {
  const field = (value, at) =>
    columns[at].type === "symbol" ? `"${value.replaceAll('"', '""')}"` : value;
  return values.map(field).join(",") + "\n";
}

/** In a page, a lone surrogate stands for a byte that is not UTF-8. */
function withEveryByte(text) {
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
