// The header, and which view the address asks for: `#/VIEW/PATH?PARAMETERS`.

import { activity } from "./activity.js";
import { call, enter } from "./api.js";
import { cluster } from "./cluster.js";
import { conflicts } from "./conflicts.js";
import { $, empty, fill, h } from "./dom.js";
import { history } from "./history.js";
import { operation } from "./operation.js";
import { follow, startPulse } from "./pulse.js";
import { files } from "./tree.js";
import { author, count, encoded, here, number, readable } from "./words.js";

const VIEWS = new Map(Object.entries({ activity, files, history, conflicts, cluster }));

const open = { address: null, view: new AbortController(), drawer: new AbortController() };

function restart(part) {
  open[part].abort();
  return (open[part] = new AbortController()).signal;
}

function route() {
  const [place, query] = location.hash.split("?");
  const [, asked, ...parts] = place.split("/");
  const [name, path, params] = [VIEWS.has(asked) ? asked : "activity", parts.join("/"), new URLSearchParams(query)];
  // The drawer opens over a view without disturbing it.
  if (open.address !== here("op", null)) {
    open.address = here("op", null);
    document.title = `${(name === "files" && readable(path)) || name} · ogv`;
    for (const link of document.querySelectorAll("header nav a")) link.classList.toggle("current", link.hash === `#/${name}`);
    VIEWS.get(name)($("main"), { path, params, signal: restart("view") });
  }
  const signal = restart("drawer");
  $("#drawer").hidden = !params.has("op");
  if (params.has("op")) operation($("#drawer"), params.get("op"), signal);
}

function startGoTo() {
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
    const path = encoded(input.value.trim().replace(/^\/|\/$/g, ""));
    const isId = /^[0-9a-f]{4,64}$/.test(path) && !(await call("list", { path })).entries.length;
    location.hash = isId ? here("op", path) : `#/files/${path}`;
    input.value = "";
    input.blur();
  };
  document.onkeydown = (event) => {
    if (event.key === "Escape") location.hash = here("op", null);
    if (event.key === "/" && !event.target.matches("input")) event.preventDefault(), input.focus();
  };
}

function startTheme() {
  const root = document.documentElement.dataset;
  const system = matchMedia("(prefers-color-scheme: dark)");
  (system.onchange = () => (root.theme = localStorage.theme ?? (system.matches ? "dark" : "light")))();
  $("#theme").onclick = () => (localStorage.theme = root.theme = root.theme === "dark" ? "light" : "dark");
}

function start({ who, region }) {
  fill($("#me"), author(who)).title = `Decisions are signed as ${who.name}. Reading from ${region}.`;
  follow("conflicts", undefined, ({ open, next }) => fill($("#open"), open > 0 && [number(open), next && "+"]));
  follow("status", undefined, ({ nodes, ready, alarms }) => {
    const trouble = alarms ? count(alarms, "alarm") : ready < nodes.length && `${nodes.length - ready} of ${nodes.length} not ready`;
    fill($("#health"), h(`span.tag.${trouble ? "bad" : "good"}`, trouble || "healthy"));
  });
  startPulse();
  startGoTo();
  route();
}

startTheme();
let started = false;
// A new link, pasted into this tab, changes only the fragment.
window.onhashchange = () => (location.hash.startsWith("#ticket=") ? location.reload() : started && route());
enter().then((welcome) => ((started = true), start(welcome)), (error) => fill($("main"), empty("Not connected", error.message)));
