// Everything on the page is built here, from text nodes, so that no name or message is ever read as HTML.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export function drawing(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export const styled = (className, ...children) => element("span", { className }, ...children);
export const note = (text) => element("p", { className: "note" }, text);

// Leaves the page alone if nothing has changed, which keeps selected text and the focus.
export function fill(id, ...children) {
  const target = document.getElementById(id);
  const fresh = target.cloneNode(false);
  fresh.append(...children);
  if (!fresh.isEqualNode(target)) target.replaceChildren(...fresh.childNodes);
}

// A column is [title, class, function from a row to its cell]. Rows past the limit are only counted.
export function table(columns, rows, limit = Infinity) {
  if (rows.length === 0) return [note("None.")];
  const line = (tag, cell) =>
    element("tr", {}, ...columns.map((column) => element(tag, { className: column[1] }, cell(column))));
  const lines = rows.slice(0, limit).map((row) => line("td", (column) => column[2](row)));
  const made = element("table", {}, line("th", (column) => column[0]), ...lines);
  return rows.length > limit ? [made, note(`And ${count(rows.length - limit)} more.`)] : [made];
}

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
export const count = (number) => number.toLocaleString("en-US");
export const plural = (number, word) => `${count(number)} ${word}${number === 1 ? "" : "s"}`;

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  let unit = 0;
  for (; bytes >= 1023.5 && unit < units.length - 1; unit++) bytes /= 1024;
  return `${bytes.toFixed(unit === 0 || bytes >= 100 ? 0 : bytes >= 10 ? 1 : 2)} ${units[unit]}`;
}

export function duration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function someOf(names) {
  const shown = 8;
  return names.slice(0, shown).join(", ") + (names.length > shown ? ` and ${count(names.length - shown)} more` : "");
}
