// What every view shares: the nodes' status with its rates, and the first page of conflicts.

import { callNow, poll } from "./api.js";

export const POINTS = 90;

export const pulse = Object.assign(new EventTarget(), { status: null, rates: [], conflicts: null });

/** Runs `draw` now, and whenever that part changes. */
export function follow(part, signal, draw) {
  pulse.addEventListener(part, () => draw(pulse[part]), { signal });
  if (pulse[part]) draw(pulse[part]);
}

/** Otherwise `ogv ui` has stopped, or no longer lets this browser in, which says nothing about the nodes. */
const isOfTheCluster = ({ code }) => !!code && code !== "forbidden";

async function refreshStatus() {
  const last = pulse.status;
  const status = await callNow("status").catch((error) => {
    // Nothing that was last heard is known to hold any more.
    const health = isOfTheCluster(error) ? "unreachable" : "unknown";
    const silent = ({ name, region, address, group, shards }) => ({ name, region, address, group, shards, health, alarms: [] });
    return { ...last, error, nodes: last?.nodes.map(silent) ?? [] };
  });
  status.isKnown = !status.error || isOfTheCluster(status.error);
  status.at = performance.now();
  status.nodes.forEach((node, index) => {
    const rate = (counter) => {
      const [before, now] = [last?.nodes[index]?.[counter], node[counter]];
      return before != null && now != null && now >= before ? (1000 * (now - before)) / (status.at - last.at) : null;
    };
    node.rates = { acknowledged: rate("acknowledged"), reads: rate("reads"), cpu: rate("cpu") };
  });
  status.ready = status.nodes.filter((node) => node.health === "ready").length;
  status.alarms = status.nodes.flatMap((node) => node.alarms).length;
  const total = status.nodes.reduce((sum, node) => sum + node.rates.acknowledged, 0);
  if (last && !status.error) pulse.rates = [...pulse.rates, total].slice(-POINTS);
  pulse.status = status;
  pulse.dispatchEvent(new Event("status"));
  if (status.error) throw status.error;
}

let asked = 0;

export async function refreshConflicts() {
  const turn = ++asked;
  const page = await callNow("conflicts");
  if (turn !== asked) return;
  pulse.conflicts = { ...page, open: page.files.reduce((sum, file) => sum + file.open, 0) };
  pulse.dispatchEvent(new Event("conflicts"));
}

export function startPulse() {
  poll(1000, null, refreshStatus);
  poll(3000, null, refreshConflicts);
}
