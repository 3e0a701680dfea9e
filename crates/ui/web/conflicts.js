// The open conflicts, and one of them side by side. What is on show changes only when it is decided here, or asked to.

import { call, callHere } from "./api.js";
import { diff } from "./diff.js";
import { empty, fill, h, more, problem } from "./dom.js";
import { earlierMerges, merger, recorded, reminders, sending } from "./merge.js";
import { follow, refreshConflicts } from "./pulse.js";
import { age, author, count, labels, opLink, param, pathLink, role, to } from "./words.js";

const LOSSES = 12;

function outline(page, path, current) {
  const conflict = ({ id, contenders, who }) =>
    h(`a.conflict${id === current ? ".current" : ""}`, { href: to(`conflicts/${id}`, { path }) },
      h("span.names", who.map(author)), contenders > who.length && h("span.dim", `+${contenders - who.length}`));
  const file = ({ path, open, conflicts }) =>
    h(".contested", pathLink(path), conflicts.map(conflict), open > conflicts.length && h("p.dim", `and ${open - conflicts.length} more`));
  const next = async () => outline(await call("conflicts", { path, after: page.next }), path, current);
  return [page.files.map(file), page.next && more("Show more", next)];
}

const rewrite = ({ by, deleted, stays, diff: lines }) =>
  h(".card.rewrite",
    h(".head", by.map(({ who, op }) => [author(who), opLink(op)]), h(".grow"), h("span.tag.good", "in the tree")),
    h("p.pad.dim", `${deleted ? "The contested lines were deleted" : "This stretch was changed"} after the conflict opened. ` +
      (stays ? "These authors' lines stay if a held edit is kept."
        : "Keeping a held edit puts its lines in place of those that it contests. Lines that were only added there stay.")), diff(lines));

function contenders(seen, decide, signal) {
  const standing = ({ in_tree, rewritten }) => (!in_tree ? h("span.tag.warn", "held") : rewritten ? h("span.tag", "since rewritten") : h("span.tag.good", "in the tree"));
  // Keeping a side that is in the tree changes no line, and so does not bring back what was rewritten.
  const choice = ({ in_tree, rewritten, who }) =>
    rewritten ? ["Keep it as it is now", "keep the tree as it is", "and drop what is held. What was rewritten of this does not come back."]
    : ["Keep this", `keep the edit of ${who.name}`, in_tree ? "and drop what is held" : "in place of its rivals"];
  function foot(each) {
    const [label, words, effect] = choice(each);
    return h(".foot", h(seen.suggested === "all" ? "button" : "button.primary", { disabled: !each.can_keep, onclick: () => decide({ edit: each.edit }, words) }, label),
      h("span.dim", seen.total > 1 && effect));
  }
  const card = (each) =>
    h(".card.contender",
      h(".head", author(each.who), h("span.dim", role(each.who)), h(".grow"), standing(each)),
      h(".about", h("p.message", each.message || h("span.dim", "No message")), h("p.facts", opLink(each.op), age(each.stamp), labels(each.labels))),
      each.words && h("p.pad.words", each.words),
      diff(each.diff),
      foot(each));
  const cards = (page, skip) => {
    const next = skip + page.contenders.length;
    const load = async () => cards(await call("conflict", { id: seen.id, seen: seen.seen, skip: next }, signal), next);
    return [page.contenders.map(card), next < seen.total && more(count(seen.total - next, "more contender"), load)];
  };
  return h(".contenders", cards(seen, 0));
}

function losses(verb, thing, all) {
  const loss = ({ path, who, lines }) => h("p.facts.loss", `${verb} ${lines ? count(lines, thing) : "a held edit"} by `, author(who), " in ", pathLink(path));
  const rest = all.slice(LOSSES);
  return [all.slice(0, LOSSES).map(loss), rest.length > 0 && more(`Show ${rest.length} more`, async () => rest.map(loss))];
}

async function sides(pane, id, signal, decided) {
  const [result, choices, body] = [h(""), h("fieldset"), h(".body")];
  const again = () => h("button", { onclick: () => sides(pane, id, signal, decided).catch((error) => fill(result, problem(error))) }, "Look again");

  async function showPending(error) {
    const words = await callHere("pending", { id }).catch(() => null);
    choices.disabled = !!words || error?.code === "not_found";
    const resend = h("button", { onclick: () => send("resend", { id }) }, "Send it again");
    fill(result, error && problem(error), error && !choices.disabled && h(".pad", again()), words && h(".notice.warn.pending", `Your decision is not confirmed yet, and may still land: ${words}. `, resend));
    return words;
  }

  async function send(name, request) {
    choices.disabled = true;
    fill(result, h("p.pad.dim.sending", "Sending your decision…"));
    try {
      const { op, saved, held, read_back, removed, dropped, left: remarks } = await callHere(name, request);
      if (saved) recorded(id);
      const left = await callHere("conflict", { id }).catch(() => null);
      const rest = left ? [" Edits that you had not seen are still open. ", again()] : !read_back && " It is saved, but could not be read back yet.";
      const verdict = !saved ? ["Nothing was decided, as those lines have changed since they were shown. ", again()]
        : held ? ["Your decision ", opLink(op), " met another edit, and is held in a conflict itself."]
        : ["Decided in ", opLink(op), ".", rest];
      const hasEffect = saved && !held;
      if (saved) delete sessionStorage[`why/${id}`];
      if (hasEffect) sessionStorage[`decided/${id}`] = op;
      fill(result, h(`.notice.${hasEffect && !rest ? "good" : "warn"}`, { role: "status" }, verdict));
      // The cards say what was in the tree before.
      fill(body, hasEffect && [losses("Removed", "line", removed), losses("Dropped", "held line", dropped), remarks.map((it) => h("p.facts", it))], earlierMerges(id));
      decided();
    } catch (error) {
      await showPending(error);
      if (error.code === "not_found") fill(body, earlierMerges(id));
    }
  }

  const isPending = await showPending();
  const seen = await call("conflict", { id }, signal).catch((error) => (isPending ? null : Promise.reject(error)));
  if (!seen) return fill(pane, result, fill(body, earlierMerges(id)));
  id = seen.id;
  const message = h("input.why", { placeholder: "Why (optional)", "aria-label": "Why", value: sessionStorage[`why/${id}`], oninput: () => (sessionStorage[`why/${id}`] = message.value) });
  const decide = (keep, words) => (sending(seen, keep.text !== undefined), send("decide", { seen: seen.seen, keep, words, message: message.value }));
  const title = seen.cannot_keep_all ?? "Every contender's lines, each block whole";
  const all = h(seen.suggested === "all" ? "button.primary" : "button", { disabled: !!seen.cannot_keep_all, title, onclick: () => decide("all", "keep all") }, "Keep all");
  const drop = h("button", { title: "Leaves the tree as it is", onclick: () => decide("tree", "drop what is held") }, "Drop what is held");
  const whole = seen.files > 1 && h("p.dim.whole", `The change is held whole. Keeping it brings in all its ${seen.files} files.`);
  const authorship = param("branch") && h("p.dim.authorship", "A decision makes you an author of this branch, so someone else must approve it.");
  const merge = !seen.cannot_merge && merger(seen, decide);
  const byHand = merge || seen.cannot_merge ? h("button", { disabled: !merge, title: seen.cannot_merge, onclick: () => merge.open() }, "Merge by hand")
    : h("span.dim", "To merge by hand: ", h("code", `ogv decide ${id.slice(0, 12)} --tool CMD`));
  fill(body, earlierMerges(id, merge && seen), fill(choices, h(".actions", message, all, drop, byHand), authorship, whole, merge?.card, seen.rewrites.map(rewrite), contenders(seen, decide, signal)));
  const others = seen.paths.length > 1 && h("span.dim", `and ${count(seen.paths.length - 1, "more file")}:`);
  fill(pane, h(".bar", h("h1", pathLink(seen.path)), others, h("span.dim", `${count(seen.total, "edit")} ${seen.over}`), h(".grow"), h("span.id.dim", id.slice(0, 12))), result, body);
}

export function conflicts(main, { path: chosen, params, signal }) {
  const [id, path] = [chosen.split("/").at(-1), params.get("path") ?? ""];
  const [list, pane, isShared] = [h("nav.outline"), h(".pane"), !path && !params.has("at") && !params.has("branch")];
  const gone = ({ message }, op) => (op && !params.has("at") ? empty("Decided", "You decided it in ", opLink(op), ".") : empty("Not found", message));
  const fail = (error) => fill(pane, error.code === "not_found" ? gone(error, sessionStorage[`decided/${id}`]) : problem(error), id && h(".body", earlierMerges(id)));
  const waiting = reminders(signal);
  fill(main, h(".split", fill(list, waiting), pane));

  let isPaged = false;
  list.addEventListener("click", ({ target }) => (isPaged ||= target.matches(".more")));
  const draw = (page) => {
    if (!isPaged && !list.querySelector("a:not(.current):is(:hover, :focus-visible)")) fill(list, waiting, page.files.length ? outline(page, path, id) : h("p.dim.pad", "No open conflicts"));
    if (!id) fill(pane, page.files.length ? empty("Choose a conflict") : empty("Nothing to decide", "Every edit is in the tree, or was settled."));
  };
  const refresh = () => (isShared ? refreshConflicts() : call("conflicts", { path }, signal).then(draw)).catch(fail);
  if (isShared) follow("conflicts", signal, draw);
  refresh().then(() => {
    const first = list.querySelector(".conflict");
    if (first && !id && !signal.aborted && !params.has("op")) location.replace(first.hash);
  });
  if (id) sides(pane, id, signal, () => ((isPaged = false), refresh())).catch(fail);
}
