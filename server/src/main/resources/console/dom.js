// Builds and updates elements. Strings only ever become text, so nothing a user wrote can be markup.

const STACKED = "data-stacked";

/** h("td.number", {title: "..."}, children...). Attributes are optional; `onclick` is a listener. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else setAttribute(element, name, value);
  }
  element.append(...present(children));
  return element;
}

/**
 * Makes an element hold these children, changing as little as it can, so that a redraw breaks no
 * click, selection or scroll position. Listeners are not carried over: keep buttons outside.
 */
export function patch(parent, ...children) {
  const wanted = present(children).map((child) =>
    child instanceof Node ? child : new Text(child),
  );
  wanted.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (old.nodeName !== child.nodeName) old.replaceWith(child);
    else if (!old.isEqualNode(child)) amend(old, child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export function card(title, ...content) {
  return h("section.card", h("h2", title), content);
}

/** A heading that begins with # marks a column of numbers. */
export function table(headings, rows, whenEmpty) {
  if (!rows.length) return h("p.quiet", whenEmpty);
  const labels = headings.map((heading) => heading.replace(/^#/, ""));
  const cell = (tag, i, content) =>
    h(headings[i].startsWith("#") ? `${tag}.number` : tag, { "data-label": labels[i] }, content);
  const head = h(
    "tr",
    labels.map((label, i) => cell("th", i, label)),
  );
  const body = rows.map((row) =>
    h(
      "tr",
      row.map((content, i) => cell("td", i, content)),
    ),
  );
  return h("div.table", h("table", h("thead", head), h("tbody", body)));
}

/**
 * Shows each table that is too wide as a list of labelled values. A table is never scrolled or cut,
 * because half of a 19-digit id looks like another id.
 */
export function fitTables() {
  for (const frame of document.querySelectorAll(".table")) {
    frame.removeAttribute(STACKED);
    frame.toggleAttribute(STACKED, frame.scrollWidth > frame.clientWidth);
  }
}

export function badge(state, text = state) {
  return h("span", { class: `badge ${state}` }, text);
}

export function figure(label, value) {
  return h("div", h("strong", value), h("span.quiet", label));
}

export function bar(fraction) {
  return h("span.bar", h("span", { style: `width: ${(100 * fraction).toFixed(1)}%` }));
}

/** A button that is disabled while its action runs, and shows a failure in `outlet`. */
export function button(selector, label, outlet, action) {
  const element = h(selector, { type: "button" }, label);
  element.addEventListener("click", async () => {
    element.disabled = true;
    try {
      await action();
    } catch (error) {
      patch(outlet, h("pre.notice.bad", error.message));
    }
    element.disabled = false;
  });
  return element;
}

function present(children) {
  return children.flat(Infinity).filter((child) => child || child === 0);
}

function amend(old, wanted) {
  if (old instanceof Text) {
    old.data = wanted.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (!wanted.hasAttribute(name) && name !== STACKED) old.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) setAttribute(old, name, value);
  patch(old, [...wanted.childNodes]);
}

function setAttribute(element, name, value) {
  // The page's security policy allows a style only by this way.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}
