// The limits on time and memory that a query was given, which a copy of it keeps.

import { h } from "../dom.js";

/** By the API's name: what a limit is called, and how many of the API's units make one that is shown. */
const LIMITS = {
  time_limit_seconds: { title: "Time limit", unit: "s", size: 1, exact: (seconds) => seconds },
  memory_limit_bytes: { title: "Memory limit", unit: "MiB", size: 2 ** 20, exact: Math.round },
};

/** Those that a submission has, as the texts of their fields. */
export function limitsOf(submission) {
  const given = Object.entries(LIMITS).filter(([name]) => submission[name]);
  return Object.fromEntries(given.map(([name, { size }]) => [name, `${submission[name] / size}`]));
}

/** A title and a text for each. */
export const describeLimits = (submission) =>
  Object.entries(limitsOf(submission)).map(([name, text]) => [
    LIMITS[name].title,
    `${text} ${LIMITS[name].unit}`,
  ]);

/** A field that is left empty asks for the cluster's own limit. */
export function limitFields(initial, onchange) {
  let fields = Object.entries(initial).map(([name, value]) =>
    h("input", { name, value, inputmode: "decimal", placeholder: "default", oninput: onchange }),
  );
  const label = ({ name }) => `${LIMITS[name].title}, in ${LIMITS[name].unit}`;
  const elements = fields.map((field) => h("label", label(field), field));
  const texts = () => Object.fromEntries(fields.map((field) => [field.name, field.value]));

  function value(field) {
    const number = Number(field.value);
    if (!(number > 0 && Number.isFinite(number))) {
      throw new Error(`${label(field)}: write a number above 0, or nothing for the default.`);
    }
    const { size, exact } = LIMITS[field.name];
    return [field.name, exact(number * size)];
  }

  function clear() {
    fields = [];
    for (const element of elements) element.remove();
  }

  const values = () => Object.fromEntries(fields.filter((each) => each.value.trim()).map(value));
  return { elements, texts, values, clear };
}
