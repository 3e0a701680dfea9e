// The header, and which view the address asks for: `#/VIEW/PATH?PARAMETERS`.

import { activity } from "./activity.js";
import { enter } from "./api.js";
import { branches } from "./branches.js";
import { cluster } from "./cluster.js";
import { conflicts } from "./conflicts.js";
import { $, empty, fill, h } from "./dom.js";
import { find, startGoTo } from "./goto.js";
import { history } from "./history.js";
import { operation } from "./operation.js";
import { follow, startPulse } from "./pulse.js";
import { search } from "./search.js";
import { tags } from "./tags.js";
import { files } from "./tree.js";
import { author, count, here, number, readable, to, withOp } from "./words.js";

const VIEWS = new Map(Object.entries({ activity, files, search, history, conflicts, branches, tags, cluster, find }));
// These show the present, whatever tag or branch was being looked at.
const LIVE = ["activity", "branches", "tags", "cluster"];

const open = { address: null, view: new AbortController(), drawer: new AbortController() };

function restart(part) {
  open[part].abort();
  return (open[part] = new AbortController()).signal;
}

function whereabouts(at, branch) {
  const back = (label, params) => h("a.link", { href: here({ ...params, op: null, of: null }) }, label);
  const on = branch !== null && ["On the branch ", h("a", { href: `#/branches/${branch}` }, h("strong", branch))];
  return at !== null ? [on, "As it was at ", h("strong", at), back("Back to now", { at: null })] : on && [on, back("Back to main", { branch: null })];
}

function route() {
  const [place, query] = location.hash.split("?");
  const [, asked, ...parts] = place.split("/");
  const [name, path, params] = [VIEWS.has(asked) ? asked : "activity", parts.join("/"), new URLSearchParams(query)];
  if ((params.has("at") || params.has("branch")) && LIVE.includes(name)) return location.replace(name === "activity" ? to("history") : here({ at: null, branch: null }));
  // The drawer opens over a view without disturbing it.
  if (open.address !== withOp(null)) {
    open.address = withOp(null);
    document.title = `${(name === "files" && readable(path)) || name} · ogv`;
    for (const link of document.querySelectorAll("header nav a")) {
      const view = link.hash.match(/\w+/)[0];
      link.classList.toggle("current", view === name);
      link.href = LIVE.includes(view) ? `#/${view}` : to(view);
    }
    fill($("#past"), whereabouts(params.get("at"), params.get("branch")));
    VIEWS.get(name)($("main"), { path, params, signal: restart("view") });
  }
  const signal = restart("drawer");
  const [drawer, wasOpen] = [$("#drawer"), !$("#drawer").hidden];
  if (!wasOpen) open.opener = document.activeElement;
  drawer.hidden = !params.has("op");
  if (params.has("op")) operation(drawer, params.get("op"), params.get("of"), signal), drawer.focus();
  else if (wasOpen) open.opener.focus();
}

function startTheme() {
  const root = document.documentElement.dataset;
  const system = matchMedia("(prefers-color-scheme: dark)");
  (system.onchange = () => (root.theme = localStorage.theme ?? (system.matches ? "dark" : "light")))();
  $("#theme").onclick = () => (localStorage.theme = root.theme = root.theme === "dark" ? "light" : "dark");
}

function start({ who, region }) {
  fill($("#me"), author(who)).title = `Decisions and reviews are signed as ${who.name}. Reading from ${region}.`;
  follow("conflicts", undefined, ({ open, next }) => fill($("#open"), open > 0 && [number(open), next && "+"]));
  follow("status", undefined, ({ error, isKnown, nodes, ready, alarms }) => {
    const trouble = !isKnown ? "not connected" : error ? "out of reach" : alarms ? count(alarms, "alarm") : ready < nodes.length && `${nodes.length - ready} of ${nodes.length} not ready`;
    fill($("#health"), h(`span.tag.${trouble ? "bad" : "good"}`, trouble || "healthy"));
  });
  startPulse();
  startGoTo();
  document.addEventListener("keydown", ({ key }) => key === "Escape" && (location.hash = withOp(null)));
  route();
}

startTheme();
// Parameters belong after the `#`, but are easily typed before it.
if (location.search) window.history.replaceState(null, "", `/${here(Object.fromEntries(new URLSearchParams(location.search)))}`);
let started = false;
// A new link, pasted into this tab, changes only the fragment.
window.onhashchange = () => (location.hash.startsWith("#ticket=") ? location.reload() : started && route());
addEventListener("revisit", () => ((open.address = null), route()));
fill($("main"), empty("Connecting…"));
enter((error) => fill($("main"), empty("Not connected", error.message))).then((welcome) => welcome && ((started = true), start(welcome)));
