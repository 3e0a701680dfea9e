// Operations as rows, with lines from each to its parents.

import { h, svg } from "./dom.js";
import { age, author, count, pathLink, tint, withOp } from "./words.js";

export const ROW = 28;
const LANE = 12;
const LANES = 10;

const KINDS = { genesis: "Starts the repository", grant: "Grants a key", revoke: "Revokes a key", tag: "Makes a tag" };

/** Each row's parents below it, without those that another of them leads to. */
function nearestParents(rows) {
  const places = new Map(rows.map((row, index) => [row.id, index]));
  // A large change's parts are not listed, and the operation that published them stands for them.
  rows.forEach((row, index) => row.kind === "publish" && row.parents.forEach((id) => places.has(id) || places.set(id, index)));
  const [ancestors, nearest] = [[], []];
  for (let index = rows.length - 1; index >= 0; index--) {
    const parents = [...new Set(rows[index].parents.map((id) => places.get(id)))].filter((place) => place > index);
    const implied = parents.reduce((set, place) => set | ancestors[place], 0n);
    nearest[index] = parents.filter((place) => !((implied >> BigInt(place)) & 1n)).sort((a, b) => a - b);
    ancestors[index] = nearest[index].reduce((set, place) => set | (1n << BigInt(place)), implied);
  }
  return nearest;
}

/** Gives each row a lane and its lines. A parent that is not listed, or finds no lane, gets a stub. */
export function layOut(rows) {
  const lanes = [];
  let width = 1;
  const free = () => (lanes.includes(null) ? lanes.indexOf(null) : lanes.length);
  const places = nearestParents(rows).map((parents, index) => {
    const arriving = lanes.findIndex((lane) => lane?.to === index);
    const [own, lines] = [arriving >= 0 ? arriving : free(), []];
    lanes.forEach((lane, at) => lane && lines.push([at, 0, lane.to === index ? own : at, lane.to === index ? 0.5 : 1, lane.who]));
    lanes.forEach((lane, at) => lane?.to === index && (lanes[at] = null));
    let stub = parents.length === 0 && rows[index].parent_count > 0;
    for (const parent of parents) {
      let at = lanes.findIndex((lane) => lane?.to === parent);
      if (at < 0) at = lanes[own] ? free() : own;
      if (at >= LANES) stub = true;
      else {
        lanes[at] ??= { to: parent, who: rows[index].who };
        lines.push([own, 0.5, at, 1, rows[index].who]);
      }
    }
    width = Math.max(width, lanes.length, own + 1);
    return { own, lines, stub };
  });
  return { places, width };
}

function drawing({ own, lines, stub }, width, who) {
  const [x, middle] = [(lane) => LANE * (lane + 0.5), ROW / 2];
  const curve = ([from, top, to, bottom, who]) => {
    const bend = (ROW * (top + bottom)) / 2;
    return svg("path", { style: tint(who), d: `M${x(from)} ${ROW * top}C${x(from)} ${bend} ${x(to)} ${bend} ${x(to)} ${ROW * bottom}` });
  };
  return svg("svg.graph", { width: width * LANE, height: ROW, "aria-hidden": true },
    lines.map(curve),
    stub && svg("path.stub", { style: tint(who), d: `M${x(own)} ${middle}v11` }),
    svg("rect", { style: tint(who), x: x(own) - 4, y: middle - 4, width: 8, height: 8, rx: who.agent ? 1.5 : 4 }));
}

export function operationRow(rows, { places, width }, index) {
  const { id, kind, withdrawn, who, subject, first, files, stamp } = rows[index];
  return h(".op",
    drawing(places[index], width, who),
    h("a.subject", { href: withOp(id) },
      withdrawn ? h("span.tag.warn", { title: "It came too late, and changed nothing" }, "withdrawn") : (kind === "decision" || kind === "publish") && h(`span.tag.${kind}`, kind),
      subject || h("span.dim", KINDS[kind] ?? "No message")),
    h("span.paths", first && pathLink(...first), files > 1 && h("span.dim", { title: count(files, "file") }, `+${files - 1}`)),
    author(who),
    h("span.id.dim", id.slice(0, 8)),
    age(stamp));
}
