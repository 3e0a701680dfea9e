// The graph of operations, newest first. More is fetched as its end comes into view.

import { call } from "./api.js";
import { fill, h, problem } from "./dom.js";
import { ROW, layOut, operationRow } from "./graph.js";
import { Window } from "./window.js";
import { count, here, readable, to, typedPath, visit } from "./words.js";

// Laying out the graph costs more than the square of its rows, so older ones are drawn a stretch at a time.
const STRETCH = 2000;

const FIELDS = { author: "Author", label: "Label, as run=42", from: "From", until: "Before" };

function filter(path, params) {
  const stamp = (name) => (params.get(name) ? Math.max(0, new Date(params.get(name)).getTime()) : null);
  const labels = (params.get("label") ?? "").split(",").filter(Boolean).map((label) => label.trim().match(/([^=]*)=?(.*)/).slice(1));
  return { path: path || null, author: params.get("author"), labels: Object.fromEntries(labels), from: stamp("from"), until: stamp("until") };
}

export function history(main, { path, params, signal }) {
  const query = filter(path, params);
  let [rows, graphs, cursor, loading] = [[], [], undefined, false];
  const [state, names] = [h("span.dim", "Looking…"), h("datalist", { id: "authors" })];
  const pathInput = h("input", { placeholder: "Path", "aria-label": "Path", value: readable(path), size: 18 });
  const inputs = Object.entries(FIELDS).map(([name, label]) => {
    const kind = { author: { list: "authors", oninput: suggest, onfocus: suggest }, label: {} }[name] ?? { type: "datetime-local", title: label };
    return h("input", { name, placeholder: label, "aria-label": label, value: params.get(name), size: 12, autocomplete: "off", ...kind });
  });

  async function suggest({ target }) {
    const text = target.value;
    const found = await call("authors", { text }, signal).catch(() => []);
    if (target.value === text) fill(names, found.map((value) => h("option", { value })));
  }

  async function offerName() {
    const found = await call("authors", { text: query.author }, signal).catch(() => []);
    const name = !found.includes(query.author) && found.find((each) => each.toLowerCase() === query.author.toLowerCase());
    if (name) state.append(". Did you mean ", h("a.link", { href: here({ author: name }) }, name), "?");
  }

  const list = new Window(ROW, 20, (index) => {
    if (index > rows.length - 20) queueMicrotask(load);
    const [stretch, start] = [Math.floor(index / STRETCH), index - (index % STRETCH)];
    graphs[stretch] ??= { rows: rows.slice(start, start + STRETCH), ...layOut(rows.slice(start, start + STRETCH)) };
    return operationRow(graphs[stretch].rows, graphs[stretch], index - start);
  });

  async function load() {
    if (loading || cursor === null) return;
    loading = true;
    try {
      const page = await call("history", { ...query, cursor }, signal);
      graphs = graphs.slice(0, Math.floor(rows.length / STRETCH));
      [rows, cursor, loading] = [rows.concat(page.rows), page.cursor, false];
      list.redraw(rows.length);
      fill(state, count(rows.length, "operation"), cursor !== null && " so far");
      if (page.rows.length === 0) load();
      if (query.author && !rows.length && cursor === null) await offerName();
    } catch (error) {
      fill(state, problem(error));
    }
  }

  function onsubmit(event) {
    event.preventDefault();
    const chosen = Object.fromEntries(inputs.map(({ name, value }) => [name, value]));
    visit(to(`history/${typedPath(pathInput.value)}`, chosen));
  }
  fill(main, h(".pane.history", h("form.bar", { onsubmit }, h("h1", "History"), pathInput, inputs.map((input) => (input.title ? h("label.dim", `${input.title} `, input) : input)), names, h("button", "Filter"), h(".grow"), state), list.element));
  load();
}
