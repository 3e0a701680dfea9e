// The open conflicts, and one of them side by side. What is on show never changes until it is asked to.

import { call } from "./api.js";
import { diff } from "./diff.js";
import { empty, fill, h, more, problem } from "./dom.js";
import { follow, refreshConflicts } from "./pulse.js";
import { age, author, count, labels, opLink, pathLink, role } from "./words.js";

function outline(page, path, current, query) {
  const conflict = (file, { id, contenders, who }) =>
    h(`a.conflict${id === current ? ".current" : ""}`, { href: `#/conflicts/${file}/${id}${query}` },
      h("span.names", who.map(author)), contenders > who.length && h("span.dim", `+${contenders - who.length}`));
  const file = ({ file, path, open, conflicts }) =>
    h(".contested", pathLink(path), conflicts.map((each) => conflict(file, each)), open > conflicts.length && h("p.dim", `and ${open - conflicts.length} more`));
  const next = async () => outline(await call("conflicts", { path, after: page.next }), path, current, query);
  return [page.files.map(file), page.next && more("Show more", next)];
}

async function sides(pane, file, id, signal, decided) {
  const seen = await call("conflict", { file, id }, signal);
  const [message, result] = [h("input.why", { placeholder: "Why (optional)", "aria-label": "Why" }), h("")];
  const choices = h("fieldset");

  async function decide(keep) {
    choices.disabled = true;
    try {
      const { op, held, read_back } = await call("decide", { file, id, token: seen.token, keep, message: message.value });
      const left = await call("conflict", { file, id }).catch(() => null);
      const again = h("button", { onclick: () => sides(pane, file, id, signal, decided).catch((error) => fill(result, problem(error))) }, "Look again");
      const rest = held ? " It met another edit, and is held in a conflict itself."
        : left ? [" Edits that you had not seen are still open. ", again]
        : !read_back && " It is saved, but could not be read back yet.";
      fill(result, h(`.notice.${rest ? "warn" : "good"}`, { role: "status" }, "Decided in ", opLink(op), ".", rest));
      decided();
    } catch (error) {
      choices.disabled = error.code === "not_found";
      fill(result, problem(error));
    }
  }

  const card = (each) =>
    h(".card.contender",
      h(".head", author(each.who), h("span.dim", role(each.who)), h(".grow"), h(`span.tag.${each.in_tree ? "good" : "warn"}`, each.in_tree ? "in the tree" : "held")),
      h(".about", h("p.message", each.message || h("span.dim", "No message")), h("p.facts", opLink(each.op), age(each.stamp), labels(each.labels))),
      each.words && h("p.pad.words", each.words),
      diff(each.diff),
      h(".foot", h("button.primary", { disabled: !each.can_keep, onclick: () => decide({ edit: each.edit }) }, "Keep this"),
        h("span.dim", seen.total > 1 && `and drop ${seen.total > 2 ? `the ${seen.total - 1} others` : "the other"}`)));
  const cards = (page, skip) => {
    const next = skip + page.contenders.length;
    const load = async () => cards(await call("conflict", { file, id, token: seen.token, skip: next }, signal), next);
    return [page.contenders.map(card), next < seen.total && more(count(seen.total - next, "more contender"), load)];
  };
  const all = h("button", { disabled: !!seen.cannot_keep_all, title: seen.cannot_keep_all ?? "Every contender's lines, each block whole", onclick: () => decide("all") }, "Keep all");
  fill(choices, h(".actions", message, all, h("span.dim", "To merge by hand: ", h("code", `ogv decide ${id.slice(0, 12)} --tool CMD`))), h(".contenders", cards(seen, 0)));
  fill(pane, h(".bar", h("h1", pathLink(seen.path)), h("span.dim", `${count(seen.total, "edit")} ${seen.over}`), h(".grow"), h("span.id.dim", id.slice(0, 12))), result, h(".body", choices));
}

export function conflicts(main, { path: chosen, params, signal }) {
  const [[file, id], path] = [chosen.split("/"), params.get("path") ?? ""];
  const query = path && `?path=${encodeURIComponent(path)}`;
  const [list, pane] = [h("nav.outline"), h(".pane")];
  const fail = (error) => fill(pane, error.code === "not_found" ? empty("Already decided", "This conflict is no longer open.") : problem(error));
  fill(main, h(".split", list, pane));

  let isPaged = false;
  list.addEventListener("click", ({ target }) => (isPaged ||= target.matches(".more")));
  const draw = (page) => {
    if (!isPaged && !list.querySelector("a:not(.current):is(:hover, :focus-visible)")) fill(list, page.files.length ? outline(page, path, id, query) : h("p.dim.pad", "No open conflicts"));
    if (!id) fill(pane, page.files.length ? empty("Choose a conflict") : empty("Nothing to decide", "Every edit is in the tree, or was settled."));
  };
  const refresh = () => (path ? call("conflicts", { path }, signal).then(draw) : refreshConflicts()).catch(fail);
  if (!path) follow("conflicts", signal, draw);
  refresh().then(() => {
    const first = list.querySelector(".conflict");
    if (first && !id && !signal.aborted && !params.has("op")) location.replace(first.hash);
  });
  if (id) sides(pane, file, id, signal, () => ((isPaged = false), refresh())).catch(fail);
}
