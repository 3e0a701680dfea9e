// The lines that match a pattern, file by file, each with its author.

import { call } from "./api.js";
import { empty, fill, h, more, problem } from "./dom.js";
import { author, count, pathLink, readable, to, typedPath, visit } from "./words.js";

const SWITCHES = { case: "Match case", word: "Whole words", regex: "Regular expression" };

const row = ({ path, line, parts: [before, match, after], who }) =>
  h("a.hit", { href: to(`files/${path}`, { line }) }, h("span.number.dim", line), h("code", before, h("mark", match), after), author(who));

export async function search(main, { path, params, signal }) {
  const text = params.get("text");
  const field = (name, label, value, size) => h("input", { name, value, size, placeholder: label, "aria-label": label, autocomplete: "off", spellcheck: "false" });
  const fields = [field("text", "Text to find", text, 28), field("path", "Path", readable(path), 14), field("name", "Files, as *.py", params.get("name"), 11)];
  const switches = Object.entries(SWITCHES).map(([name, label]) => h("label.dim.switch", h("input", { type: "checkbox", name, checked: params.has(name) }), label));
  const [state, body] = [h("span.dim", { role: "status" }), h(".body.hits")];

  function onsubmit(event) {
    event.preventDefault();
    const { path, ...chosen } = Object.fromEntries(new FormData(event.target));
    visit(to(`search/${typedPath(path)}`, chosen));
  }
  fill(main, h(".pane", h("form.bar", { onsubmit }, h("h1", "Search"), fields, switches, h("button", "Search"), h(".grow"), state), body));
  if (!text) return fields[0].focus(), fill(body, empty("Search every file", "Each line that matches comes with its author."));

  const query = { text, path, name: params.get("name"), ...Object.fromEntries(Object.keys(SWITCHES).map((name) => [name, params.has(name)])) };
  let [total, lastPath] = [0, null];

  async function page(from) {
    fill(state, "Looking…");
    const { matches, skipped, next } = await call("search", { ...query, next: from }, signal);
    const notices = skipped.map(([path, why]) => h(".notice.warn", `${readable(path)} was not searched: ${why}.`));
    if (next && !matches.length) return [notices, await page(next)];
    total += matches.length;
    fill(state, count(total, "line"), next && " so far");
    const rows = matches.map((match) => [match.path !== lastPath && h("h2.file", pathLink((lastPath = match.path))), row(match)]);
    return [rows, notices, !total && empty("No line matches"), next && more("Show more", () => shown(next))];
  }
  const shown = (from) => page(from).catch((error) => (fill(state, total > 0 && [count(total, "line"), " so far"]), problem(error)));
  fill(body, await shown(null));
}
