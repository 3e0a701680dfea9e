// Changed lines, with the changed part of each marked.

import { h, more } from "./dom.js";
import { count } from "./words.js";

const CLASSES = { "+": "added", "-": "removed", " ": "same", "@": "gap", "#": "file", "!": "remark" };

/** A CRLF line's `\r` is left out of the page, unless it is what changed. */
export const shown = (text) => text.replace(/\r$/, "");

function marked(text, other) {
  if (other === undefined) return shown(text);
  if (text.endsWith("\r") === other.endsWith("\r")) [text, other] = [shown(text), shown(other)];
  const [own, rival] = [text, other].map((line) => line.match(/\w+|[^]/gu) ?? []);
  const most = Math.min(own.length, rival.length);
  let [start, end] = [0, 0];
  while (start < most && own[start] === rival[start]) start++;
  while (start + end < most && own.at(-1 - end) === rival.at(-1 - end)) end++;
  const [before, changed, after] = [own.slice(0, start), own.slice(start, own.length - end), own.slice(own.length - end)].map((part) => part.join(""));
  return (before + after).trim() ? [before, h("mark", changed), after] : text;
}

/** Where some lines were replaced by as many, the index of each one's counterpart. */
function pairs(rows) {
  const found = new Map();
  for (const { index, 1: removed, 2: added } of rows.map(([sign]) => sign).join("").matchAll(/(-+)(\+*)/g)) {
    if (removed.length !== added.length) continue;
    for (let at = index; at < index + added.length; at++) found.set(at, at + added.length).set(at + added.length, at);
  }
  return found;
}

/** `loadWhole` gives the same with nothing left out. */
export function diff({ rows, hidden, shortened }, loadWhole) {
  const counterpart = pairs(rows);
  const row = ([sign, number, text], index) =>
    h(`.change.${CLASSES[sign]}`, h("span.sign", number ?? ("+-".includes(sign) && sign)), h("code", marked(text, rows[counterpart.get(index)]?.[2])));
  const lacking = [hidden > 0 && `${count(hidden, "more line")} not shown`, shortened > 0 && `${count(shortened, "line")} cut short`].filter(Boolean).join(", and ");
  const showAll = async () => element.replaceWith(diff(await loadWhole()));
  const rest = lacking && h(".notice", lacking, loadWhole ? [". ", more("Show all", showAll)] : "; the command line shows them all.");
  const element = h(".diff", rows.map(row), rest);
  return rows.length > 0 && element;
}
