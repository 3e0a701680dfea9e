// The live view: the rate, the newest operations, and the busiest files and authors.

import { call, poll } from "./api.js";
import { empty, fill, h, panel, svg } from "./dom.js";
import { layOut, operationRow } from "./graph.js";
import { POINTS, follow, pulse } from "./pulse.js";
import { author, number, pathLink, time } from "./words.js";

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

function ranking(buckets, part, length, label) {
  const totals = new Map();
  for (const [key, [seen, estimate], path] of buckets.flatMap((bucket) => bucket[part])) {
    const total = totals.get(JSON.stringify(key)) ?? { key, seen: 0, estimate: 0 };
    totals.set(JSON.stringify(key), { key, path, seen: total.seen + seen, estimate: total.estimate + estimate });
  }
  const isExact = buckets.every((bucket) => bucket.exact);
  const sound = [...totals.values()].filter(({ seen }) => isExact || seen >= SIGHTINGS);
  const top = sound.sort((a, b) => b.estimate - a.estimate).slice(0, length);
  const row = ({ key, path, estimate }) =>
    h(".rank", { style: { "--share": `${(100 * estimate) / top[0].estimate}%` } },
      label(key, path), h("span.number", isExact ? number(estimate) : `≈ ${number(Number(estimate.toPrecision(2)))}`));
  return top.length ? top.map(row) : h("p.dim.pad", "Nothing stands out yet.");
}

const stat = (label, value, href) => h(href ? "a.stat" : ".stat", { href }, h("span.dim", label), value);

export function activity(main, { signal }) {
  const [rate, operations, conflicts, nodes] = [0, 1, 2, 3].map(() => h("strong", "–"));
  const [spark, feed, files, authors, state, since] = [h(".chart"), h(".feed"), h(".hot"), h(".busy"), h("span"), h("span")];
  const rateStat = stat("Operations a second", rate);
  rateStat.append(spark);
  fill(main, h(".activity",
    h(".stats", rateStat, stat("Operations", operations, "#/history"), stat("Open conflicts", conflicts, "#/conflicts"), stat("Nodes ready", nodes, "#/cluster")),
    panel("Latest operations", state, feed),
    h(".side", panel("Hot files", since, files), panel("Busiest authors", null, authors))));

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

    // Rows hold still under the pointer or the keyboard, so that they can be chosen.
    const isHeld = (list) => list.hasChildNodes() && list.querySelector("a:hover, a:focus-visible");
    fill(state, isHeld(feed) ? "paused" : h("span.live", update.sampled ? "live, sampled" : "live"));
    if (!isHeld(feed)) {
      const graph = layOut(rows);
      fill(feed, rows.length ? rows.map((_, index) => operationRow(rows, graph, index)) : empty("No operations yet"));
    }
    fill(since, buckets.length > 0 && `edits since ${time(buckets[0].began)}`);
    if (!isHeld(files)) fill(files, ranking(buckets, "files", 10, (file, path) => pathLink(path, file)));
    const byAuthor = (who) => h("a", { href: `#/history?author=${encodeURIComponent(who.name)}` }, author(who));
    if (!isHeld(authors)) fill(authors, ranking(buckets, "authors", 6, byAuthor));
  });
}
