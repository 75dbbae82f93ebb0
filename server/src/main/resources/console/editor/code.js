// A text area with colours, line numbers and the compiler's errors in place. The area's own text is
// invisible; two layers under it, in the same font, show the colours and the errors.

import { h, patch } from "../dom.js";
import { highlight } from "./highlight.js";

export function codeArea(oninput) {
  const numbers = h("pre.numbers", { "aria-hidden": true });
  const colours = h("pre", { "aria-hidden": true });
  const marks = h("pre.marks", { "aria-hidden": true });
  const area = h("textarea", { spellcheck: false, wrap: "off", "aria-label": "Rules" });

  function draw() {
    patch(
      numbers,
      area.value
        .split("\n")
        .map((_, i) => i + 1)
        .join("\n"),
    );
    patch(colours, highlight(area.value + "\n"));
    patch(marks);
  }

  function setText(text) {
    area.value = text;
    draw();
  }

  function mark(diagnostics) {
    const lines = area.value.split("\n").map((line, i) => {
      const error = diagnostics.find((each) => each.line === i + 1);
      if (!error) return "\n";
      const characters = [...line];
      const before = characters.splice(0, error.column - 1).join("");
      const wrong = characters.splice(0, Math.max(1, error.length)).join("") || " ";
      return [before, h("mark", wrong), characters.join(""), h("span.error", error.message), "\n"];
    });
    patch(marks, lines);
  }

  area.addEventListener("input", () => {
    draw();
    oninput();
  });
  const element = h("div.code", numbers, h("div.layers", marks, colours, area));
  return { element, text: () => area.value, setText, mark };
}
