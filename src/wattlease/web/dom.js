// Builds the page's elements. Strings only ever become text nodes, never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children.filter((child) => child != null));
  return made;
}

// Isolated, so that a name's own direction marks cannot reorder the words around it.
export const named = (text) => element("bdi", "", text);

export const chip = (tone, text) => element("span", `chip ${tone}`, text);

export const cell = (...children) => element("td", "", ...children);

export const numberCell = (text) => element("td", "number", text);

export const row = (...cells) => element("tr", "", ...cells);

export function emptyRow(text) {
  return row(Object.assign(element("td", "quiet", text), { colSpan: 9 }));
}

export function linkButton(text, onclick) {
  return Object.assign(element("button", "link", text), { type: "button", onclick });
}

export function setText(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export function setOutcome(id, tone, ...lines) {
  byId(id).className = `outcome ${tone}`;
  fill(byId(id), lines, () => lines.map((line) => element("p", "", line)));
}

// The first option stays, and so does the choice if it is still there. False if it is gone.
export function setOptions(select, options) {
  const [[first], chosen] = [select.options, select.value];
  fill(select, options, () => [first, ...options.map((option) => new Option(...option))]);
  if (select.value !== chosen) select.value = chosen;
  return select.selectedIndex >= 0;
}

const shown = new WeakMap();

// Rebuilds only when `data` has changed, so that a click or a selection is not lost.
export function fill(parent, data, build) {
  const key = JSON.stringify(data);
  if (shown.get(parent) === key) return;
  shown.set(parent, key);
  parent.replaceChildren(...build(data));
}

// Replaces only the cells that differ, among rows with the same key. A button that is replaced while it is
// pressed gets no click.
export function update(body, rows) {
  const old = new Map([...body.rows].map((each) => [each.dataset.key, each]));
  const wanted = rows.map((made) => {
    const kept = old.get(made.dataset.key);
    if (kept?.cells.length !== made.cells.length) return made;
    [...made.cells].forEach((each, index) => each.isEqualNode(kept.cells[index]) || kept.cells[index].replaceWith(each));
    return kept;
  });
  [...body.rows].filter((each) => !wanted.includes(each)).forEach((each) => each.remove());
  wanted.forEach((each, index) => body.rows[index] === each || body.insertBefore(each, body.rows[index] ?? null));
}
