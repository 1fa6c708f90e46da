// Builds elements and formats values. Strings become text nodes, so data is never parsed as HTML.

const SVG_TAGS = new Set(["svg", "rect"]);
const countFormat = new Intl.NumberFormat("en");

/** Shows the characters that would reorder the text after them. */
function escapeBidiControls(text) {
  const escape = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return text.replace(/[\u202a-\u202e\u2066-\u2069]/g, escape);
}

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  const escapeText = (child) => (typeof child === "string" ? escapeBidiControls(child) : child);
  element.append(...children.flat().map(escapeText));
  return element;
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

export function createTextColumn(title, getContent) {
  return { title, getContent, attributes: {} };
}

/** `key` names a number in each row. A row without it gets an empty cell. */
export function createNumberColumn(title, key, format = formatCount) {
  const getContent = (row) => (row[key] === undefined ? "" : format(row[key]));
  return { title, getContent, attributes: { class: "number" } };
}

/** Shows the first `maxRowCount` of `rows`, so that the page's size is bounded. */
export function createTable(columns, rows, maxRowCount, getKey = () => "") {
  const createRow = (tag, getContent, key = "") =>
    createElement(
      "tr",
      { "data-key": key },
      columns.map((column) => createElement(tag, column.attributes, getContent(column))),
    );
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement(
      "tbody",
      {},
      rows
        .slice(0, maxRowCount)
        .map((row) => createRow("td", (column) => column.getContent(row), getKey(row))),
    ),
  );
  const omittedCount = rows.length - maxRowCount;
  return omittedCount > 0 ? [table, createNote(`and ${formatCount(omittedCount)} more`)] : [table];
}

export function formatCount(count) {
  return countFormat.format(count);
}

export function formatQuantity(count, unit) {
  return `${formatCount(count)} ${unit}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

export function formatDuration(microseconds) {
  if (microseconds < 1e6) return `${(microseconds / 1e3).toFixed(1)} ms`;
  return `${(microseconds / 1e6).toFixed(2)} s`;
}

export function sumValues(rows, key) {
  return rows.reduce((sum, row) => sum + (row[key] ?? 0), 0);
}
