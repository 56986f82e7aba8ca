// The text of a list of tags or carriers. A name in double quotes is a JSON string, so the text can hold any name.

const SEPARATORS = ",;\\t\\r\\n";
const QUOTED = '"(?:[^"\\\\]|\\\\.)*"';
const ITEM_PATTERN = new RegExp(`${QUOTED}(?=\\s*(?:[${SEPARATORS}]|$))|[^\\s${SEPARATORS}][^${SEPARATORS}]*`, "g");
const QUOTED_PATTERN = new RegExp(`^${QUOTED}$`);
const PLAIN_PATTERN = /^[^\s",;\p{Cc}]([^,;\p{Cc}]*[^\s,;\p{Cc}])?$/u;

/**
 * Returns the names between the commas, semicolons, tabs and line breaks of `text`, or undefined if one of them begins
 * with a double quote but is not a JSON string.
 * @param {string} text
 * @returns {string[] | undefined}
 */
export function splitNames(text) {
  try {
    return (text.match(ITEM_PATTERN) ?? []).map((item) => (item.startsWith('"') ? JSON.parse(item) : item.trim()));
  } catch {
    return undefined;
  }
}

/**
 * The inverse of `splitNames`.
 * @param {string[]} names
 */
export function joinNames(names) {
  return names.map((name) => (PLAIN_PATTERN.test(name) ? name : JSON.stringify(name))).join(", ");
}

/**
 * Returns the text of a list with one name per cell of `text`, a range from a spreadsheet.
 * @param {string} text
 */
export function convertCells(text) {
  const cells = text.split(/[\t\r\n]/).map((cell) => cell.trim().replace(/[,;]$/, ""));
  return cells
    .filter((cell) => cell !== "")
    .map((cell) => (QUOTED_PATTERN.test(cell) ? cell : joinNames([cell])))
    .join(", ");
}
