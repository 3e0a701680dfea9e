// A file with the author of each line. Lines are fetched a window at a time, all at one cut.

import { call, poll } from "./api.js";
import { shown } from "./diff.js";
import { empty, fill, h, problem } from "./dom.js";
import { Window } from "./window.js";
import { age, author, count, here, number, size, tint, to, withOp } from "./words.js";

const LINE = 20;
// A file up to this long is all in the document, so the browser's own search and copying cover it.
const WHOLE = 1000;
const KEPT_WINDOWS = 16;

function legend(file) {
  const percent = (lines) => (lines / file.total < 0.01 ? "<1%" : `${number((100 * lines) / file.total)}%`);
  const share = ([who, lines]) => h("span.share", author(who), h("span.dim", percent(lines)));
  const others = file.authors - file.shares.length;
  const facts = [count(file.total, "line"), size(file.bytes), file.mode !== "file" && file.mode, file.by_agents > 0 && `${percent(file.by_agents)} by agents`];
  return [h(".shares", file.shares.map(share), others > 0 && h("span.dim", `and ${number(others)} more`)), h("span.dim.facts", !file.opaque && facts.filter(Boolean).join(" · "))];
}

export async function showFile(pane, bar, { path, params, signal }) {
  let [file, windows] = [null, new Map()];
  const chosen = Number(params.get("line"));
  const [about, notice, strip, body] = [h(".legend"), h(""), h(".strip"), h(".text")];

  const fetchWindow = ({ file, token }, start) => call("lines", { file, token, start }, signal);

  function windowOf(index) {
    const [start, own] = [index - (index % file.window), windows];
    if (!own.has(start)) {
      if (own.size >= KEPT_WINDOWS) own.delete([...own.keys()].sort((a, b) => Math.abs(b - start) - Math.abs(a - start))[0]);
      own.set(start, null);
      fetchWindow(file, start).then(
        (found) => own.set(start, found) === windows && list.redraw(),
        (error) => own.delete(start) && fill(notice, problem(error)));
    }
    return own.get(start);
  }

  const list = new Window(LINE, 0, (index) => {
    const [found, at] = [windowOf(index), index % file.window];
    if (!found) return h(".line");
    const [text, key] = found.lines[at];
    const { who, op, stamp } = found.sources[key];
    const starts = at === 0 || found.lines[at - 1][1] !== key;
    const isMain = who.name === file.shares[0][0].name;
    return h(`.line${isMain ? ".main" : ""}${starts ? ".starts" : ""}${index + 1 === chosen ? ".chosen" : ""}`, { style: tint(who) },
      h("a.credit", { href: withOp(op, file.file), tabindex: starts ? 0 : -1, title: who.name }, starts && [author(who), age(stamp)]),
      h("a.number", { href: here({ line: index + 1 }), tabindex: -1 }, index + 1),
      h("code", shown(text)));
  });
  strip.onclick = ({ clientY }) => list.show((file.total * (clientY - strip.getBoundingClientRect().top)) / strip.clientHeight);

  async function refresh() {
    const fresh = await call("file", { path, file: file?.file ?? params.get("file"), version: file?.version }, signal);
    if (!fresh) return;
    if (fresh.in_tree && fresh.path !== path) return location.replace(to(`files/${fresh.path}`));
    // What is on screen is fetched before the swap, so that a busy file does not flicker.
    const starts = new Set(list.ends.map((index) => index - (index % fresh.window)).filter((start) => start > 0));
    const fetched = await Promise.all([...starts].map(async (start) => [start, await fetchWindow(fresh, start)]));
    [file, windows] = [fresh, new Map([[0, fresh.first], ...fetched])];
    fill(about, legend(file));
    fill(notice, !file.in_tree && h(".notice.bad", "This file is no longer in the tree. This is how it last stood."),
      file.conflicts > 0 && h("a.notice.warn", { href: to("conflicts", { path }) }, `${count(file.conflicts, "open conflict")} in this file`));
    fill(strip, file.strip.map((who) => h("", { style: tint(who) })));
    if (file.opaque || !file.total) fill(body, empty(file.opaque ?? "An empty file"));
    else if (!list.element.parentNode) fill(body, list.element, strip);
    list.spare = file.total <= WHOLE ? WHOLE : 60;
    list.redraw(file.opaque ? 0 : file.total);
  }

  await refresh();
  if (!file) return;
  fill(pane, bar, about, notice, body);
  if (chosen) list.show(chosen - 1);
  // Someone who is selecting text does not want it replaced.
  setTimeout(() => poll(2000, signal, async () => getSelection().isCollapsed && refresh()), 2000);
}
