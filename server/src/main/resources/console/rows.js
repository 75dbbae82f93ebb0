// One relation's rows, a page at a time, with a download of all of them as CSV.

import { getRows } from "./api.js";
import { button, h, patch, table } from "./dom.js";
import { MOST_SORTED_ROWS, sorted } from "./sort.js";
import { symbol, withEveryByte } from "./symbol.js";
import { exact, several } from "./units.js";

const PAGE_ROWS = 20;

/** A download is put together in the tab's memory, and rows are sorted there. */
const MOST_HELD_CHARACTERS = 500_000_000;

/**
 * Gives a function that makes the browser of a relation. A change of the relation replaces its
 * browser and may end a download, so what is said of downloads passes to the next browser.
 * `onpick` is given the relation and each row that is clicked.
 */
export function rowBrowsers(onpick) {
  const notices = new Map();
  return (relation) => {
    if (!notices.has(relation.name)) notices.set(relation.name, h("div"));
    const notice = notices.get(relation.name);
    // A choice that is still on offer would save the former rows.
    if (notice.querySelector("button")) patch(notice, h("pre.notice.bad", changed(relation.name)));
    return rowBrowser(relation, onpick, notice);
  };
}

const changed = (name) => `${name} has changed. Download it again for these rows.`;

/**
 * `path` is the API's address of the relation's pages, ending in ? or &. It must name rows that
 * cannot change, `rows` of them. If they are `partial`, the count and the file's name say so.
 * The name also says if they are `stale`.
 */
function rowBrowser(relation, onpick, notice) {
  const { name, columns, rows: total, path, partial = false, stale = false } = relation;
  const [position, content, errors] = [h("span.quiet"), h("div"), h("div")];
  const headings = columns.map((each) => (each.type === "symbol" ? "" : "#") + each.name);
  const lastPage = Math.max(0, Math.ceil(total / PAGE_ROWS) - 1);
  const progress = h("span.quiet.progress", { role: "status" });
  let page = 0;
  /** All the rows, while they are shown in an order that the user has chosen. */
  let ordered;
  let shown = [];
  /** Ends when the last order that was chosen is shown, or has been given up. */
  let sorting;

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
    const asked = ordered;
    const rows = ordered?.slice(from, to) ?? (await Array.fromAsync(read(from, to))).flat();
    if (asked !== ordered) return;
    page = next;
    shown = rows;
    const range = lastPage > 0 ? `${exact(from + 1)}–${exact(to)} of ` : "";
    patch(position, range + several(total, "row") + (partial ? " so far" : ""));
    const cell = (value, at) => (columns[at].type === "symbol" ? symbol(value) : value);
    const cells = rows.map((row) => row.map(cell));
    if (columns.length) patch(content, table(headings, cells, "No rows."));
    else patch(content, table(["holds"], rows.length ? [["true"]] : [], partial ? "Not yet." : "False."));
    patch(errors);
  }

  /** Says how far it has come. */
  async function* readAll() {
    let [done, characters] = [0, 0];
    try {
      patch(progress, `0 of ${several(total, "row")} read`);
      for await (const rows of read(0, total)) {
        done += rows.length;
        for (const row of rows) for (const value of row) characters += value.length + 1;
        if (characters > MOST_HELD_CHARACTERS) {
          throw new Error(`${name} is too large for a browser; use the accrete command or Python.`);
        }
        patch(progress, `${exact(done)} of ${several(total, "row")} read`);
        yield rows;
      }
    } finally {
      patch(progress);
    }
  }

  async function sort() {
    const choice = order.selectedIndex - 1;
    if (choice < 0) ordered = undefined;
    else if (total > MOST_SORTED_ROWS) {
      const limit = exact(MOST_SORTED_ROWS);
      throw new Error(`A page sorts up to ${limit} rows. For more, run a query with "order by".`);
    } else {
      const all = ordered ?? (await Array.fromAsync(readAll())).flat();
      const column = Math.floor(choice / 2);
      ordered = sorted(all, column, columns[column].type, choice % 2 === 1);
    }
    await show(0);
  }

  /** A spreadsheet runs a formula even if it is quoted, so the user says what the file is for. */
  async function download() {
    patch(notice);
    const unchanged = (text) => text;
    const plain = await csvAsShown(unchanged);
    if (!plain.hasFormula) return saveFile(plain.pieces);
    if (!save.isConnected) throw new Error(changed(name));
    const defuse = (text) => (isFormula(text) ? `'${text}` : text);
    const choices = [
      button("button", "For a spreadsheet, with ' before each", notice, async () =>
        saveFile((await csvAsShown(defuse)).pieces, "spreadsheet"),
      ),
      " ",
      button("button", "Unchanged", notice, async () =>
        saveFile((await csvAsShown(unchanged, plain)).pieces),
      ),
    ];
    const warning = "A spreadsheet would run some of these symbols as formulas. ";
    notice.replaceChildren(h("p.notice.warning", warning, choices));
  }

  /** The order may change while rows are read, or while the user decides about formulas. */
  async function csvAsShown(writeSymbol, earlier) {
    let file = earlier;
    for (await sorting; !file || file.source !== ordered; await sorting) file = await csv(writeSymbol);
    return file;
  }

  async function csv(writeSymbol) {
    const source = ordered;
    let hasFormula = false;
    const write = (text) => {
      hasFormula ||= isFormula(text);
      return writeSymbol(text);
    };
    const heading = (each) => (/^\w+$/.test(each.name) ? each.name : quoted(write(each.name)));
    const pieces = [columns.map(heading).join(",") + "\n"];
    try {
      for await (const rows of source ? [source] : readAll()) {
        pieces.push(withEveryByte(rows.map((row) => csvLine(row, columns, write)).join("")));
      }
    } catch (cause) {
      throw new Error(`The file was not downloaded: ${cause.message}`, { cause });
    }
    return { pieces, hasFormula, source };
  }

  function saveFile(pieces, variant) {
    const href = URL.createObjectURL(new Blob(pieces, { type: "text/csv" }));
    const marks = [partial && "partial", stale && "stale", variant].filter(Boolean);
    const file = [name, ...marks, "csv"].join(".");
    h("a", { href, download: file }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  const pager = lastPage > 0 && [
    button("button", "First", errors, () => show(0)),
    button("button", "Previous", errors, () => show(page - 1)),
    button("button", "Next", errors, () => show(page + 1)),
    button("button", "Last", errors, () => show(lastPage)),
  ];
  const report = (error) => patch(errors, h("pre.notice.bad", error.message));
  const order = h(
    "select",
    { name: "order", "aria-label": "Order of the rows" },
    new Option("Sort by…"),
    columns.map((each) => [new Option(`${each.name} ↑`), new Option(`${each.name} ↓`)]),
  );
  let shownChoice = 0;
  order.addEventListener("change", async () => {
    const before = ordered;
    order.disabled = true;
    save.disabled = true;
    sorting = sort().catch((error) => {
      ordered = before;
      order.selectedIndex = shownChoice;
      report(new Error(`The order has not changed. ${error.message}`));
    });
    await sorting;
    shownChoice = order.selectedIndex;
    order.disabled = false;
    save.disabled = false;
  });
  content.addEventListener("click", ({ target }) => {
    const row = target.closest("tbody tr");
    if (row) onpick?.({ name, columns }, shown[row.sectionRowIndex]);
  });
  const save = button("button", "Download", notice, download);
  show(0).catch(report);
  return h(
    "div.output",
    h("div.row.wrapping", h("strong.grow", name), position),
    content,
    errors,
    notice,
    h("div.row.pager", pager, total > 1 && order, h("span.grow"), progress, save),
  );
}

const isFormula = (text) => /^\s*[=+@-]\s*\S/.test(text) && !Number.isFinite(Number(text));

const quoted = (text) => `"${text.replaceAll('"', '""')}"`;

/** Every symbol is quoted, so that no row is taken for a comment or a blank line. */
function csvLine(values, columns, writeSymbol) {
  const field = (value, at) => (columns[at].type === "symbol" ? quoted(writeSymbol(value)) : value);
  return values.map(field).join(",") + "\n";
}
