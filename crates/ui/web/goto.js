// The box that goes to a path, an operation or a conflict, and otherwise finds files by name.

import { call } from "./api.js";
import { $, empty, fill, h, problem } from "./dom.js";
import { count, encoded, pathLink, readable, to, typedPath, visit, withOp } from "./words.js";

/** Fails if nothing has just this path or id. */
async function destination(path) {
  if (!path || (await call("list", { path })).entries.length) return to(`files/${path}`);
  if (!/^[0-9a-f]{4,64}$/.test(path)) throw new Error("no id");
  return call("operation", { id: path }).then(({ id }) => withOp(id), async () => to(`conflicts/${(await call("conflict", { id: path })).id}`));
}

export async function find(main, { params, signal }) {
  const text = params.get("text") ?? "";
  fill(main, empty("Looking…"));
  try {
    const { paths, whole } = await call("find", { text }, signal);
    if (whole && paths.length === 1) return location.replace(to(`files/${paths[0]}`));
    const found = h("span.dim", count(paths.length, "file"), !whole && " so far; the rest of the tree was not searched");
    const list = paths.length ? h(".body.found", paths.map((path) => pathLink(path))) : empty("No path, operation or open conflict has that in its name");
    fill(main, h(".pane", h(".bar", h("h1", `Files named “${text}”`), h(".grow"), found, h("a.button", { href: to("search", { text }) }, "Search inside files")), list));
  } catch (error) {
    if (!signal.aborted) fill(main, problem(error));
  }
}

export function startGoTo() {
  const input = $("#go input");
  input.oninput = async () => {
    const typed = input.value;
    const path = encoded(typed.slice(0, Math.max(0, typed.lastIndexOf("/"))));
    // Just before every name that starts with what was typed.
    const after = /[^/]$/.test(typed) ? encoded(typed).replace(/%..$|.$/, (last) => `%${((last[1] ? parseInt(last.slice(1), 16) : last.charCodeAt(0)) - 1).toString(16).padStart(2, "0")}%FF`) : null;
    const { entries } = await call("list", { path, after }).catch(() => ({ entries: [] }));
    const names = entries.map((entry) => readable(entry.path) + (entry.mode ? "" : "/")).filter((name) => name.startsWith(typed));
    if (input.value === typed) fill($("#paths"), names.slice(0, 20).map((value) => h("option", { value })));
  };
  $("#go").onsubmit = async (event) => {
    event.preventDefault();
    const path = typedPath(input.value.trim());
    input.value = "";
    input.blur();
    visit(await destination(path).catch(() => to("find", { text: readable(path) })));
  };
  document.addEventListener("keydown", (event) => {
    if (event.key === "/" && !event.target.matches("input, textarea")) event.preventDefault(), input.focus();
  });
}
