// Elements are built, never parsed from text, so a name cannot become markup.

export const byId = (id) => document.getElementById(id);

/** The handlers that an element may have, which a comparison of nodes does not see. */
const HANDLERS = ["onclick", "onpointermove", "onpointerleave"];

function filled(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (HANDLERS.includes(name)) {
      element[name] = value;
    } else if (name === "style") {
      Object.entries(value).forEach(([key, text]) => element.style.setProperty(key, text));
    } else if (value != null) {
      element.setAttribute(name, value);
    }
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

export const html = (tag, attributes = {}, ...children) =>
  filled(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  filled(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const title = (text, ...notes) =>
  html(
    "h2",
    {},
    text,
    notes.filter(Boolean).map((note) => html("span", {}, note)),
  );

export const legend = (kind, text) => [html("i", { class: `key ${kind}` }), text];

export const chip = (tone, text) => html("span", { class: `chip ${tone}` }, text);

/** A command to copy. */
export const code = (text) => html("code", { "data-key": text }, text);

/** The width inside a section, which must be shown to have one. */
export function widthOf(id) {
  const section = byId(id);
  return section.clientWidth - 2 * parseFloat(getComputedStyle(section).paddingLeft);
}

const keyOf = (node, place) => node.dataset?.key ?? place;

/** The old node, made like the fresh one if it can be. A click is lost if its element is replaced. */
function updated(old, fresh) {
  if (old?.nodeName !== fresh.nodeName) return fresh;
  if (fresh.nodeType === Node.TEXT_NODE) return old.data === fresh.data ? old : fresh;
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (value === old.getAttribute(name)) continue;
    if (value === null) {
      old.removeAttribute(name);
    } else if (name === "style") {
      // The page's policy forbids setting this one as an attribute.
      old.style.cssText = value;
    } else {
      old.setAttribute(name, value);
    }
  }
  HANDLERS.forEach((name) => (old[name] = fresh[name]));
  patch(old, [...fresh.childNodes]);
  return old;
}

/** Gives a parent these children. A selection ends if its node is moved, so then the others move. */
function patch(parent, fresh) {
  const old = new Map([...parent.childNodes].map((node, place) => [keyOf(node, place), node]));
  const wanted = fresh.map((node, place) => {
    const earlier = old.get(keyOf(node, place));
    old.delete(keyOf(node, place));
    return updated(earlier, node);
  });
  const kept = new Set(wanted);
  [...parent.childNodes].filter((node) => !kept.has(node)).forEach((node) => node.remove());
  wanted.forEach((node, place) => {
    while (parent.childNodes[place] !== node) {
      const other = parent.childNodes[place] ?? null;
      if (node.parentNode === parent && isSelected(node)) {
        parent.append(other);
      } else {
        parent.insertBefore(node, other);
      }
    }
  });
}

const isSelected = (node) => !getSelection().isCollapsed && getSelection().containsNode(node, true);

/** Fills a section, or hides it if given nothing. Its reader keeps their selection, focus and place. */
export function show(id, ...children) {
  const section = byId(id);
  const fresh = present(children);
  section.hidden = fresh.length === 0;
  patch(section, fresh);
  renewTip();
}

/** Where the pointer is, while it is on something that has a tip. */
let pointer = null;

/** Handlers that show the text which `words` gives for the pointer's place and their element. */
export function tip(words) {
  const box = byId("tip");
  return {
    onpointermove({ clientX, clientY }) {
      pointer = { clientX, clientY };
      box.textContent = words(pointer, this);
      box.hidden = !box.textContent;
      box.style.left = `${Math.min(clientX + 14, innerWidth - box.offsetWidth - 20)}px`;
      box.style.top = `${Math.min(clientY + 14, innerHeight - box.offsetHeight - 4)}px`;
    },
    onpointerleave() {
      pointer = null;
      box.hidden = true;
    },
  };
}

/** A tip says what the page says now, though the pointer rests. */
function renewTip() {
  if (!pointer) return;
  byId("tip").hidden = true;
  document.elementFromPoint(pointer.clientX, pointer.clientY)?.onpointermove?.(pointer);
}

/** A column is {head, cell(row), kind}; `header` may draw its heading. `key` tells rows apart. */
export function table(
  columns,
  rows,
  key,
  header = (column) => html("th", { class: column.kind }, column.head),
) {
  const line = (row) =>
    html(
      "tr",
      { "data-key": key(row) },
      columns.map((column) =>
        html(
          "td",
          { class: column.kind, "data-key": column.head },
          html("div", {}, column.cell(row)),
        ),
      ),
    );
  return html(
    "div",
    { class: "scroll" },
    html(
      "table",
      {},
      html("thead", {}, html("tr", {}, columns.map(header))),
      html("tbody", {}, rows.map(line)),
    ),
  );
}
