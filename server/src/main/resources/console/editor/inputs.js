// The editor's fields for what a program is run on. A query is made from what these fields show.

import { h } from "../dom.js";

const words = (text) => text.split(/[\s,]+/).filter(Boolean);

/** A list for each data set, and for a copy the fields of `--use` and `--only` if it had them. */
export function sourceFields({ datasets, use, only }, onchange) {
  const lists = (datasets.length ? datasets : [""]).map((chosen) => {
    const list = h("select", { name: "dataset", onchange }, new Option("none", ""));
    if (chosen) list.append(new Option(chosen, chosen, true, true));
    return list;
  });
  const field = (name, items) => h("input", { name, value: items.join(", "), oninput: onchange });
  const pairs = Object.entries(use).map((pair) => pair.join("="));
  const [useField, onlyField] = [field("use", pairs), field("only", only)];

  function offer(names) {
    for (const list of lists) {
      const others = names.filter((name) => ![...list.options].some((each) => each.value === name));
      list.append(...others.map((name) => new Option(name, name)));
    }
  }

  const values = () => ({
    datasets: lists.map((list) => list.value).filter(Boolean),
    use: Object.fromEntries(words(useField.value).map((pair) => `${pair}=`.split("="))),
    only: words(onlyField.value),
  });
  const elements = [
    lists.map((list) => h("label", "Data set", list)),
    pairs.length > 0 && h("label", "Relation=data set", useField),
    only.length > 0 && h("label", "Only these outputs", onlyField),
  ];

  /** Keeps only the data sets, since the rest belongs to one program. */
  function clear() {
    for (const each of [useField, onlyField]) {
      each.value = "";
      each.parentElement?.remove();
    }
  }

  return { elements, offer, clear, values };
}

/** A field for each parameter. One that is left empty keeps its default. */
export function parameterFields(initial, onchange) {
  const element = h("div.row.controls.parameters");
  /** A value outlasts its field, since a declaration may be gone for a moment as it is edited. */
  const given = new Map(Object.entries(initial));
  const defaults = new Map();
  const fields = () => [...element.querySelectorAll("[name]")];

  function add(name) {
    // A one-line field would drop a line break without a sign.
    const field = h(/[\r\n]/.test(given.get(name) ?? "") ? "textarea" : "input", { name });
    field.value = given.get(name) ?? "";
    field.addEventListener("input", () => {
      if (field.value) given.set(name, field.value);
      else given.delete(name);
      hint(field);
      onchange();
    });
    element.append(h("label", name, field));
  }

  function hint(field) {
    field.placeholder = given.get(field.name) === "" ? "(empty)" : (defaults.get(field.name) ?? "");
  }

  /** A field that stays is not drawn again, so that it keeps the cursor. */
  function offer(declared) {
    defaults.clear();
    for (const { name, value } of declared) defaults.set(name, value);
    for (const field of fields()) if (!defaults.has(field.name)) field.parentElement.remove();
    for (const name of defaults.keys()) if (!fields().some((each) => each.name === name)) add(name);
    fields().forEach(hint);
  }

  function clear() {
    given.clear();
    element.replaceChildren();
  }

  function values() {
    const filled = fields().filter((field) => given.has(field.name));
    return Object.fromEntries(filled.map((field) => [field.name, given.get(field.name)]));
  }

  for (const name of given.keys()) add(name);
  fields().forEach(hint);
  return { element, offer, clear, values };
}
