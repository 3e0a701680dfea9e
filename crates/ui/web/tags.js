// The tags, each leading to the tree and the history as they were.

import { callNow } from "./api.js";
import { empty, fill, h, panel, problem } from "./dom.js";
import { author, count, number, opLink, time, to } from "./words.js";

const row = ({ name, op, stamp, who }) =>
  h("tr",
    h("td", h("a.link", { href: to("files", { at: name, branch: null }) }, h("strong", name))),
    h("td", author(who)), h("td.dim", time(stamp)), h("td", opLink(op)),
    h("td", h("a.link", { href: to("history", { at: name, branch: null }) }, "History")));

export async function tags(main, { signal }) {
  try {
    const { tags, total } = await callNow("tags", {}, signal);
    const shown = [tags.length < total && `The newest ${number(tags.length)} of `, count(total, "tag")];
    fill(main, total ? h(".cluster", panel("Tags", shown, h(".tags", h("table", h("tbody", tags.map(row)))))) : empty("No tags", "Make one with ogv tag NAME."));
  } catch (error) {
    if (!signal.aborted) fill(main, problem(error));
  }
}
