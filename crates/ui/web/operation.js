// One operation, in a drawer over any view.

import { call } from "./api.js";
import { diff } from "./diff.js";
import { fill, h, more, problem } from "./dom.js";
import { author, count, labels, opLink, pathLink, role, time, to, withOp } from "./words.js";

function outcome({ fate }) {
  if (!fate || fate === "withdrawn") return h("span.tag", "not in the tree");
  if (fate.pending) return h("span.tag.warn", "still landing");
  if (fate.open) return h("a.tag.warn", { href: to(`conflicts/${fate.open}`) }, "held in a conflict");
  if (fate.settled) return h("span.tag", "settled by ", opLink(fate.settled.op));
  if (fate.quiet) return h("span.tag", "repeats, or was overruled by, ", opLink(fate.quiet.op));
  return h("span.tag.good", "applied");
}

const edit = (edit) =>
  h(".card", h(".head", pathLink(edit.path, edit.file), h(".grow"), outcome(edit)), edit.what !== "changed" && h("p.pad.dim.words", edit.what), diff(edit.diff));

export async function operation(drawer, id, file, signal) {
  const body = h(".body", h("p.dim", "Loading…"));
  fill(drawer, h(".bar", h("h1", "Operation ", h("span.id", id.slice(0, 12))), h(".grow"), h("a.button", { href: withOp(null), title: "Esc" }, "Close")), body);
  const edits = (page, skip) => {
    const next = skip + page.edits.length;
    const load = async () => edits(await call("operation", { id, file, skip: next }, signal), next);
    return [page.edits.map(edit), next < page.total && more(count(page.total - next, "more edit"), load)];
  };
  try {
    const op = await call("operation", { id, file }, signal);
    const field = (name, ...value) => [h("dt", name), h("dd", value)];
    fill(body,
      h("p.message", op.message || op.purpose || "No message"),
      op.message && op.purpose && h("p.dim", op.purpose),
      h("dl",
        field("Author", author(op.who), h("span.dim", role(op.who))),
        field("Time", time(op.stamp)),
        Object.keys(op.labels).length > 0 && field("Labels", labels(op.labels)),
        op.part_of && field("Part of", opLink(op.part_of)),
        op.parent_count > 0 && field("Parents", op.parents.map(opLink), op.parent_count > op.parents.length && `of ${op.parent_count}`),
        field("Id", h("span.id.dim", op.id))),
      edits(op, 0));
  } catch (error) {
    fill(body, problem(error));
  }
}
