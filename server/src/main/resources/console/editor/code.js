// The program editor: CodeMirror, with Datalog's colours and the compiler's errors in place.

import { defaultKeymap, history, historyKeymap } from "/lib/codemirror__commands.js";
import * as language from "/lib/codemirror__language.js";
import { setDiagnostics } from "/lib/codemirror__lint.js";
import { EditorView, keymap, lineNumbers } from "/lib/codemirror__view.js";
import { tagHighlighter, tags } from "/lib/lezer__highlight.js";
import { h } from "../dom.js";
import { TOKENS } from "./highlight.js";

const DATALOG = language.StreamLanguage.define({
  startState: () => ({ inComment: false }),
  token(stream, state) {
    if (state.inComment || stream.match("/*")) {
      state.inComment = !stream.match(/.*?\*\//);
      if (state.inComment) stream.skipToEnd();
      return "comment";
    }
    for (const [kind, pattern] of Object.entries(TOKENS)) {
      const sticky = new RegExp(pattern.source, "y");
      sticky.lastIndex = stream.pos;
      if (sticky.test(stream.string)) {
        stream.pos = sticky.lastIndex;
        return kind;
      }
    }
    if (!stream.match(/\w+/)) stream.next();
    return null;
  },
  tokenTable: { relation: tags.className },
  languageData: { commentTokens: { line: "//" } },
});

const COLOURS = tagHighlighter([
  { tag: tags.comment, class: "comment" },
  { tag: tags.literal, class: "literal" },
  { tag: tags.keyword, class: "keyword" },
  { tag: tags.className, class: "relation" },
]);

const THEME = EditorView.theme({
  "&": { height: "100%" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { font: "12.5px/20px var(--mono)" },
  ".cm-content": { caretColor: "var(--ink)" },
  ".cm-gutters": { background: "var(--page)", color: "var(--quiet)", border: "0" },
  ".cm-tooltip": { background: "var(--card)", border: "1px solid var(--line)" },
  ".comment": { color: "var(--quiet)" },
  ".literal": { color: "var(--good)" },
  ".keyword": { color: "var(--keyword)" },
  ".relation": { color: "var(--accent)" },
});

/** `onedit` hears of the user's edits only. `onrun` is Ctrl-Enter. */
export function codeArea(onedit, onrun) {
  const element = h("div.code");
  // The security policy forbids <style> elements, which CodeMirror avoids only in a shadow root.
  const root = element.attachShadow({ mode: "open" });
  let replacing = false;
  const view = new EditorView({
    root,
    parent: root,
    extensions: [
      DATALOG,
      THEME,
      lineNumbers(),
      history(),
      language.syntaxHighlighting(COLOURS),
      language.bracketMatching(),
      keymap.of([{ key: "Mod-Enter", run: () => (onrun(), true) }]),
      keymap.of([...defaultKeymap, ...historyKeymap]),
      EditorView.contentAttributes.of({ "aria-label": "Rules" }),
      EditorView.updateListener.of((update) => update.docChanged && !replacing && onedit()),
    ],
  });

  function setText(text) {
    replacing = true;
    view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert: text } });
    replacing = false;
  }

  /** The compiler counts columns in code points, and CodeMirror in UTF-16 units. */
  function range({ line, column, length }) {
    const { from, text } = view.state.doc.line(Math.min(line, view.state.doc.lines));
    const offset = (points) => from + [...text].slice(0, points).join("").length;
    return { from: offset(column - 1), to: offset(column - 1 + length) };
  }

  function mark(errors, warnings = []) {
    const located = (severity) => (each) => ({
      ...range(each),
      severity,
      message: `${each.message}; ${each.remedy}`,
    });
    const all = [...errors.map(located("error")), ...warnings.map(located("warning"))];
    view.dispatch(setDiagnostics(view.state, all));
  }

  return { element, text: () => view.state.doc.toString(), setText, mark };
}
