// The live view: the rate, the newest operations, and the busiest files and keys.

import { call, poll } from "./api.js";
import { empty, fill, h, panel, svg } from "./dom.js";
import { layOut, operationRow } from "./graph.js";
import { POINTS, follow, pulse } from "./pulse.js";
import { author, number, pathLink, time, to } from "./words.js";

const ROWS = 60;
const BUCKETS = 60;
// In a sample, fewer sightings than this are chance.
const SIGHTINGS = 4;

function sparkline(values) {
  const [top, start] = [Math.max(...values, 1), POINTS - values.length];
  const points = values.map((value, index) => `${start + index},${39 - (36 * value) / top}`).join(" ");
  return svg("svg.spark", { viewBox: `0 0 ${POINTS - 1} 40`, preserveAspectRatio: "none" },
    svg("polygon", { points: `${start},40 ${points} ${POINTS - 1},40` }), svg("polyline", { points }));
}

/** Rows with a bar, for items that have a `count` and come largest first. */
function ranking(items, isExact, label, ifNone) {
  const row = (item) =>
    h(".rank", { style: { "--share": `${(100 * item.count) / items[0].count}%` } },
      label(item), h("span.number", isExact ? number(item.count) : `≈ ${number(Number(item.count.toPrecision(2)))}`));
  return items.length ? items.map(row) : h("p.dim.pad", ifNone);
}

function hotFiles(buckets) {
  const totals = new Map();
  for (const [file, [seen, estimate], path] of buckets.flatMap((bucket) => bucket.files)) {
    const total = totals.get(file) ?? { seen: 0, count: 0 };
    totals.set(file, { file, path, seen: total.seen + seen, count: total.count + estimate });
  }
  const isExact = buckets.every((bucket) => bucket.exact);
  const sound = [...totals.values()].filter(({ seen }) => isExact || seen >= SIGHTINGS);
  const top = sound.sort((a, b) => b.count - a.count).slice(0, 10);
  return ranking(top, isExact, ({ file, path }) => pathLink(path, file), "Nothing stands out yet.");
}

const busyKey = ({ who, key, on_branches }) =>
  h("a", { href: `#/history?author=${key}` }, author(who), on_branches > 0 && h("span.dim", `\u00a0· ${number(on_branches)} on branches`));
const contestedFile = ({ path }) => Object.assign(pathLink(path), { href: to("conflicts", { path }) });

// Rows hold still under the pointer or the keyboard, so that they can be chosen.
const isHeld = (list) => list.hasChildNodes() && list.querySelector("a:hover, a:focus-visible");

const stat = (label, value, href) => h(href ? "a.stat" : ".stat", { href }, h("span.dim", label), value);

export function activity(main, { signal }) {
  const [rate, operations, conflicts, nodes] = [0, 1, 2, 3].map(() => h("strong", "–"));
  const [spark, feed, files, keys, contested] = [".chart", ".feed", ".hot", ".busy", ".disputed"].map((name) => h(name));
  const [state, since, span] = [0, 1, 2].map(() => h("span"));
  const rateStat = stat("Operations a second", rate);
  rateStat.append(spark);
  fill(main, h(".activity",
    h(".stats", rateStat, stat("Operations", operations, "#/history"), stat("Open conflicts", conflicts, "#/conflicts"), stat("Nodes ready", nodes, "#/cluster")),
    panel("Latest operations", state, feed),
    h(".side", panel("Hot files", since, files), panel("Busiest keys", span, keys), panel("Most open conflicts", null, contested))));

  follow("status", signal, (status) => {
    // A call for the newest operations takes far longer to fail.
    if (status.error) fill(state, "not live");
    fill(rate, number(status.error ? null : pulse.rates.at(-1)));
    fill(spark, pulse.rates.length > 1 && sparkline(pulse.rates));
    fill(operations, number(status.operations));
    fill(nodes, status.isKnown ? `${status.ready} of ${status.nodes.length}` : "–");
  });
  follow("conflicts", signal, ({ open, next }) => fill(conflicts, number(open), next && "+"));

  let [cut, rows, buckets] = [null, [], []];
  poll(1000, signal, async () => {
    const update = await call("activity", { since: cut, shown: rows.map((row) => row.id) }, signal).catch((error) => (fill(state, "not live"), Promise.reject(error)));
    const began = cut ? Date.now() : update.rows.at(-1)?.stamp;
    cut = update.cut;
    const known = new Set(rows.map((row) => row.id));
    // An import of old commits must not push out what has just been done.
    rows = [...update.rows.filter((row) => !known.has(row.id)), ...rows].sort((a, b) => b.stamp - a.stamp).slice(0, ROWS);
    const ends = new Map(update.withdrawn);
    for (const row of rows) row.withdrawn = ends.get(row.id) ?? row.withdrawn;
    if (update.files.length) buckets = [...buckets, { ...update, began }].slice(-BUCKETS);

    fill(state, isHeld(feed) ? "paused" : h("span.live", update.sampled ? "live, sampled" : "live"));
    if (!isHeld(feed)) {
      const graph = layOut(rows);
      fill(feed, rows.length ? rows.map((_, index) => operationRow(rows, graph, index)) : empty("No operations yet"));
    }
    fill(since, buckets.length > 0 && `edits since ${time(buckets[0].began)}`);
    if (!isHeld(files)) fill(files, hotFiles(buckets));
  });

  poll(5000, signal, async () => {
    const top = await call("top", {}, signal);
    fill(span, `operations in ${number(Number(top.seconds.toPrecision(2)))} s`);
    if (!isHeld(keys)) fill(keys, ranking(top.keys, true, busyKey, "Nobody has signed anything."));
    if (!isHeld(contested)) fill(contested, ranking(top.files, top.exact, contestedFile, "No open conflicts"));
  });
}
