// The graph of operations, newest first. More is fetched as its end comes into view.

import { call } from "./api.js";
import { fill, h, problem } from "./dom.js";
import { ROW, layOut, operationRow } from "./graph.js";
import { Window } from "./window.js";
import { count, encoded, readable } from "./words.js";

const MOST = 5000;

export function history(main, { path, params, signal }) {
  const query = { path: path || null, author: params.get("author") || null };
  let [rows, graph, cursor, loading] = [[], null, undefined, false];
  const [state, pathInput, authorInput] = [
    h("span.dim", "Looking…"),
    h("input", { placeholder: "Path", "aria-label": "Path", value: readable(path), size: 36 }),
    h("input", { placeholder: "Author", "aria-label": "Author", value: query.author }),
  ];
  const list = new Window(ROW, 20, (index) => {
    if (index > rows.length - 20) queueMicrotask(load);
    return operationRow(rows, graph, index);
  });

  async function load() {
    if (loading || cursor === null || rows.length >= MOST) return;
    loading = true;
    try {
      const page = await call("history", { ...query, cursor }, signal);
      [rows, cursor, loading] = [rows.concat(page.rows), page.cursor, false];
      graph = layOut(rows);
      list.redraw(rows.length);
      const rest = cursor === null ? "" : rows.length >= MOST ? "; filter to see older ones" : " so far";
      fill(state, count(rows.length, "operation"), rest);
      if (page.rows.length === 0) load();
    } catch (error) {
      fill(state, problem(error));
    }
  }

  function onsubmit(event) {
    event.preventDefault();
    const [scope, name] = [encoded(pathInput.value.replace(/^\/|\/$/g, "")), encodeURIComponent(authorInput.value)];
    location.hash = `#/history/${scope}${name && `?author=${name}`}`;
  }
  fill(main, h(".pane.history", h("form.bar", { onsubmit }, h("h1", "History"), pathInput, authorInput, h("button", "Filter"), h(".grow"), state), list.element));
  load();
}
