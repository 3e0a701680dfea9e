// The tree beside a file. A directory is listed when it is opened, a page at a time.

import { call } from "./api.js";
import { empty, fill, h, more, problem } from "./dom.js";
import { showFile } from "./file.js";
import { baseName, crumbs, to } from "./words.js";

/** Draws one page of a directory, with a button for the next. Directories come first within a page. */
function paged(path, page, draw) {
  const next = async () => paged(path, await call("list", { path, after: page.entries.at(-1).path }), draw);
  return [page.entries.toSorted((a, b) => !!a.mode - !!b.mode).map(draw), page.more && more("Show more", next)];
}

const entryLink = ({ path, mode }) => h(`a.entry.${mode ? "file" : "folder"}`, { href: to(`files/${path}`) }, baseName(path));

class Branch {
  element = h(".branch");
  #children = new Map();

  constructor(path) {
    this.depth = path ? path.split("/").length : 0;
    this.ready = call("list", { path })
      .then((page) => paged(path, page, (entry) => this.#add(entry)), problem)
      .then((items) => fill(this.element, items));
  }

  #add(entry) {
    const child = { ...entry, link: entryLink(entry), inner: null };
    this.#children.set(entry.path, child);
    child.link.addEventListener("click", (event) => {
      if (child.inner) event.preventDefault();
      if (!child.mode) this.#setOpen(child, !child.inner);
    });
    return child.link;
  }

  #setOpen(child, isOpen) {
    if (isOpen === !!child.inner) return;
    child.inner?.element.remove();
    child.inner = isOpen ? new Branch(child.path) : null;
    if (isOpen) child.link.after(child.inner.element);
    child.link.setAttribute("aria-expanded", isOpen);
  }

  /** Opens the way to `target`, and gives the deepest link on it that is listed. */
  async reveal(target) {
    await this.ready;
    const child = this.#children.get(target.split("/", this.depth + 1).join("/"));
    if (!child || child.mode) return child?.link;
    this.#setOpen(child, true);
    return (await child.inner.reveal(target)) ?? child.link;
  }
}

// Kept from one file to the next, with what was opened.
let kept = null;

export async function files(main, route) {
  const { path, params, signal } = route;
  if (!kept?.frame.isConnected || kept.at !== params.get("at") || kept.branch !== params.get("branch")) {
    const [root, content] = [new Branch(""), h(".pane")];
    kept = { root, content, at: params.get("at"), branch: params.get("branch"), frame: h(".split", h("nav.tree", root.element), content) };
    fill(main, kept.frame);
  }
  const { root, content, frame } = kept;
  root.reveal(path).then((link) => {
    if (signal.aborted) return;
    frame.querySelector(".entry.current")?.classList.remove("current");
    link?.classList.add("current");
    link?.scrollIntoView({ block: "nearest" });
  });

  const bar = h(".bar", crumbs(path), h(".grow"), h("a.button", { href: to(`history/${path}`) }, "History"));
  if (kept.path !== path) fill(content, bar, empty("Looking…"));
  kept.path = path;
  try {
    const page = await call("list", { path }, signal);
    if (page.entries[0]?.path === path || params.has("file")) return await showFile(content, bar, route);
    const nothing = path ? empty("Nothing is at this path", "It may have been moved or deleted.") : empty("The tree is empty", "Add files with ogv import or ogv land.");
    fill(content, bar, page.entries.length ? h(".listing", paged(path, page, entryLink)) : nothing);
  } catch (error) {
    if (!signal.aborted) fill(content, bar, problem(error));
  }
}
