// The open branches, and one of them for review. What is on show changes only when it is asked to.

import { callNow } from "./api.js";
import { diff } from "./diff.js";
import { empty, fill, h, more, panel, problem } from "./dom.js";
import { age, author, count, opLink, pathLink, readable, visit } from "./words.js";

function standing({ release_line, approved_by, rejected_by }) {
  if (release_line) return h("span.tag", "release line");
  if (rejected_by.length) return h("span.tag.bad", `rejected by ${rejected_by.join(", ")}`);
  return approved_by.length > 0 && h("span.tag.good", `approved by ${approved_by.join(", ")}`);
}

const row = (each) =>
  h("tr",
    h("td", h("a.link", { href: `#/branches/${each.name}` }, h("strong", each.name))),
    h("td.title", each.title), h("td", each.authors.join(", ")), h("td", standing(each)), h("td", age(each.stamp)));

async function list(main, prefix, signal) {
  const [body, foot] = [h("tbody"), h(".pad")];
  async function load(after) {
    const { branches, next } = await callNow("branches", { prefix, after }, signal);
    body.append(...branches.map(row));
    return next && more("Show more", () => load(next));
  }
  fill(foot, await load(null));
  if (!prefix && !body.rows.length) return fill(main, empty("No open branches", "Start one with ogv branch NAME."));
  const onchange = ({ target }) => visit(`#/branches?${new URLSearchParams({ prefix: target.value })}`);
  const filter = h("input", { value: prefix, placeholder: "Name starts with", "aria-label": "Name starts with", onchange });
  fill(main, h(".cluster", panel("Open branches", filter, h(".tags", h("table", body)), body.rows.length ? foot.firstChild && foot : h("p.dim.pad", "No name starts so."))));
}

function file(name, { path, change, from, mode, conflict, who, diff: lines }, loadWhole) {
  const [link, there] = [pathLink(path), `?${new URLSearchParams({ branch: name })}`];
  if (change !== "deleted") link.href = `#/files/${path}${there}`;
  return h(".card.changed",
    h(".head", link, h("span.tag", change), from && h("span.dim", `from ${readable(from)}`), mode && h("span.tag.warn", mode), h(".grow"), who.map(author),
      conflict && h("a.tag.bad", { href: `#/conflicts/${conflict}${there}` }, "conflict")),
    diff(lines, loadWhole));
}

const said = ({ op, author, stamp, message }, tag) => h(".said", h("p.facts", tag, h("strong", author), opLink(op), age(stamp)), message && h("p.message", message));

const review = (each) => {
  const [word, tone] = each.approves ? ["approved", ".good"] : ["rejected", ".bad"];
  return said(each, each.current ? h(`span.tag${tone}`, word) : h("span.tag", `${word}, outdated`));
};

const COLOURS = /\x1b\[[\d;]*[mK]/g;

const test = ({ message, ...each }) => [
  said(each, h(`span.tag.${each.passed ? "good" : "bad"}`, `${each.name} ${each.passed ? "passed" : "failed"}`)),
  message && h(".output", h("pre", message.replace(COLOURS, ""))),
];

async function one(main, name, signal, news) {
  const seen = await callNow("branch", { name }, signal);
  const result = h("", news && h(".notice.good", { role: "status" }, news));
  const bar = h(".bar", h("h1", name), seen.state && [h("span.dim", seen.base === "main" ? "follows main" : `starts from ${seen.base}`), h(".grow"), h("span.id.dim", `state ${seen.state.slice(0, 12)}`)]);
  const ending = seen.status === "held" ? ["Held", "It waits in a conflict on main, as "] : ["Merged", "It is in main, as "];
  if (seen.status !== "open") return fill(main, h(".pane", bar, result, seen.merged_as ? empty(...ending, opLink(seen.merged_as), ".") : empty("Closed")));

  const [choices, remark] = [h("fieldset.actions"), `remark/${name}`];
  const message = h("input.why", { placeholder: "Why", "aria-label": "Why", value: sessionStorage[remark], oninput: () => (sessionStorage[remark] = message.value) });
  const again = (news) => one(main, name, signal, news).catch((error) => fill(result, problem(error)));
  async function send(call, request, news) {
    choices.disabled = true;
    try {
      await callNow(call, { name, state: seen.state, ...request });
      delete sessionStorage[remark];
      await again(news);
    } catch (error) {
      choices.disabled = false;
      fill(result, problem(error), h(".pad", h("button", { onclick: () => again() }, "Look again")));
    }
  }
  const hasConflict = seen.needs.some(({ kind }) => kind === "conflict");
  const canSubmit = seen.needs.length === 0 && seen.total > 0;
  fill(choices, message,
    h(canSubmit ? "button" : "button.primary", { disabled: hasConflict, onclick: () => send("review", { approves: true, message: message.value }, "You have approved it.") }, "Approve"),
    h("button", { onclick: () => send("review", { approves: false, message: message.value }, "You have rejected it.") }, "Reject"),
    h(canSubmit ? "button.primary" : "button", { disabled: !canSubmit, title: seen.needs[0]?.message, onclick: () => send("submit", {}, "You have merged it.") }, "Submit"));

  const files = (page, skip) => {
    const next = skip + page.files.length;
    const load = async () => files(await callNow("branch", { name, token: seen.token, skip: next }, signal), next);
    const whole = (index) => async () => (await callNow("branch", { name, token: seen.token, skip: skip + index, whole: true }, signal)).files[0].diff;
    return [page.files.map((each, index) => file(name, each, whole(index))), next < seen.total && more(count(seen.total - next, "more file"), load)];
  };
  const needs = seen.needs.map(({ message, hint }) => h(".notice.warn.need", h("p.words", `${message}.`), h("p.words.dim", `${hint.replaceAll("`", "")}.`)));
  fill(main, h(".pane.review", bar, result, h(".body",
    seen.title && h("p.message", seen.title),
    h("p.dim.authors", `${count(seen.total, "file")}, by ${seen.authors.join(", ")}`),
    needs, seen.reviews.map(review), seen.tests.map(test), choices, files(seen, 0))));
}

export function branches(main, { path, params, signal }) {
  (path ? one(main, readable(path), signal) : list(main, params.get("prefix") ?? "", signal)).catch((error) => {
    if (!signal.aborted) fill(main, error.code === "not_found" ? empty("Not found", error.message) : problem(error));
  });
}
