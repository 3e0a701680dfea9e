// Each node's health, and each region's digests on request.

import { call } from "./api.js";
import { fill, h, panel, problem } from "./dom.js";
import { follow } from "./pulse.js";
import { count, number, size, time } from "./words.js";

const DIGESTS = ["frontier", "tree", "attribution", "conflicts"];
// Of a large cluster, those in trouble come first.
const NODES = 200;

const table = (headings, rows) => h("table", h("thead", h("tr", headings.map((text) => h("th", text)))), h("tbody", rows));

function nodeRows(node) {
  const { acknowledged, reads, cpu } = node.rates;
  const figures = [node.group ?? "–", node.shards, ["unreachable", "unknown"].includes(node.health) ? "–" : number(node.lag), number(acknowledged), number(reads), cpu?.toFixed(2) ?? "–", size(node.memory), size(node.disk)];
  const tone = { ready: "good", unreachable: "bad" }[node.health] ?? "warn";
  return [
    h("tr", h("td", h("strong", node.name)), h("td", node.region), h("td.id.dim", node.address), h("td", h(`span.tag.${tone}`, node.health)), figures.map((figure) => h("td", figure))),
    node.alarms.map((alarm) => h("tr", h("td.alarm", { colspan: 12 }, alarm))),
  ];
}

function comparison({ token, regions }) {
  const answered = regions.filter((region) => region.digests);
  const differs = (name) => new Set(answered.map(({ digests }) => digests[name])).size > 1;
  const cell = (digests, name) => h(`td.id${differs(name) ? ".alarm" : ""}`, { title: digests[name] }, digests[name].slice(0, 16));
  const row = ({ region, digests, problem }) =>
    h("tr", h("td", h("strong", region)), digests ? [DIGESTS.map((name) => cell(digests, name)), h("td", number(digests.operations))] : h("td.dim", { colspan: 5 }, problem));
  const [tone, verdict] = [...DIGESTS, "operations"].some(differs) ? ["bad", "The regions differ. Run ogv verify."]
    : answered.length < regions.length ? ["warn", `${answered.length} of ${regions.length} regions answered${answered.length > 1 ? ", and they agree" : ""}.`]
    : ["good", regions.length > 1 ? `All ${regions.length} regions agree.` : "There is one region, and no other to compare."];
  return [
    h(`.notice.${tone}`, { role: "status" }, verdict),
    table(["Region", "Frontier", "Tree", "Attribution", "Conflicts", "Operations"], regions.map(row)),
    h("p.pad.dim", `Taken on ${time(Date.now())}, exactly at `, h("span.id", token)),
  ];
}

export function cluster(main, { signal }) {
  const [nodes, summary] = [h(".nodes"), h("span")];
  const digests = h(".digests", h("p.pad.dim", "Every region hashes what has changed since it last did, at one common cut. That is work for the nodes, so it is done on request."));
  const compare = h("button.primary", {
    async onclick() {
      compare.disabled = true;
      fill(digests, h("p.pad.dim", "Hashing…"));
      fill(digests, await call("digests", {}, signal).then(comparison, problem));
      compare.disabled = false;
    },
  }, "Compare the regions");
  fill(main, h(".cluster", panel("Nodes", summary, nodes), panel("Digests", compare, digests)));
  follow("status", signal, (status) => {
    const isFine = (node) => node.health === "ready" && !node.alarms.length;
    const listed = status.nodes.length > NODES ? status.nodes.toSorted((a, b) => isFine(a) - isFine(b)).slice(0, NODES) : status.nodes;
    const regions = new Set(status.nodes.map((node) => node.region)).size;
    fill(summary, listed.length < status.nodes.length && `${NODES} of `, `${count(status.nodes.length, "node")} in ${count(regions, "region")}, ${status.placement} placement`);
    fill(nodes, table(["Node", "Region", "Address", "Health", "Group", "Shards", "Lag, packs", "Writes/s", "Reads/s", "Cores", "Memory", "Disk"], listed.map(nodeRows)));
  });
}
