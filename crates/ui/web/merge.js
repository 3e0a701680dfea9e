// A merge by hand. What is typed stays in this tab until it is recorded or discarded.

import { fill, h } from "./dom.js";
import { param, readable } from "./words.js";

const LINE = 20;

// By the conflict's id and version. A text is only ever recorded against the version that it was typed on.
const drafts = JSON.parse(sessionStorage.merges ?? "{}");
const changes = new EventTarget();

function store() {
  try {
    sessionStorage.merges = JSON.stringify(drafts);
  } catch {
    // They are too large to outlive a reload, and leaving the page still asks first.
    delete sessionStorage.merges;
  }
}

function forget(key) {
  delete drafts[key];
  store();
  changes.dispatchEvent(new Event("change"));
}

addEventListener("beforeunload", (event) => Object.keys(drafts).length > 0 && event.preventDefault());

const keyOf = ({ id, version }) => `${id}/${version}`;

/** The choice that was last sent for this conflict is saved. */
export const recorded = (id) => Object.keys(drafts).filter((key) => drafts[key].id === id && drafts[key].isSent).forEach(forget);

/** Notes which merge the choice that is being sent has, if any. */
export function sending(seen, isMerge) {
  for (const [key, draft] of Object.entries(drafts)) if (draft.id === seen.id) draft.isSent = isMerge && key === keyOf(seen);
  store();
}

/** Links to the conflicts that have a merge waiting, open or not. */
export function reminders(signal) {
  const list = h(".contested.reminders");
  const draw = () => {
    const place = ({ id, branch }) => `#/conflicts/${id}${branch ? `?${new URLSearchParams({ branch })}` : ""}`;
    const links = [...new Map(Object.values(drafts).map((draft) => [place(draft), draft.path]))].map(([href, path]) => h("a.draft", { href }, readable(path)));
    fill(list, links.length > 0 && h("p.dim", "Merges that are not recorded"), links);
  };
  changes.addEventListener("change", draw, { signal });
  draw();
  return list;
}

/** What was typed for this conflict, other than on the version that is on show. It is there to copy from. */
export function earlierMerges(id, seen) {
  const card = ([key, { text }]) => {
    const area = Object.assign(h("textarea", { "aria-label": "Your earlier merge", readonly: "", wrap: "off" }), { value: text });
    const element = h(".card.merge", h(".head", h("strong", "Your earlier merge"), h("span.dim", "It is not recorded. Copy what you need from it.")),
      area, h(".foot", h("button", { onclick: () => (forget(key), element.remove()) }, "Discard it")));
    return element;
  };
  return Object.entries(drafts).filter(([key, draft]) => draft.id.startsWith(id) && key !== (seen && keyOf(seen))).map(card);
}

/** A text area turns every line ending into a newline, so a file with mixed endings is not offered. */
export function merger(seen, decide) {
  const { id, path, text, line } = seen;
  const isCrlf = /\n/.test(text) ? !/(?<!\r)\n/.test(text) : seen.sides_are_crlf;
  const start = isCrlf ? text.replaceAll("\r\n", "\n") : text;
  if (text === null || /\r/.test(start)) return null;
  const key = keyOf(seen);
  function oninput() {
    if (area.value === start) return forget(key);
    drafts[key] = { id, path, branch: param("branch"), text: area.value };
    store();
    changes.dispatchEvent(new Event("change"));
  }
  const area = Object.assign(h("textarea", { "aria-label": "The merged file", spellcheck: "false", wrap: "off", oninput }), { value: drafts[key]?.text ?? start });
  const save = () => decide({ text: isCrlf ? area.value.replaceAll("\n", "\r\n") : area.value }, "your merge");
  const discard = () => (forget(key), (area.value = start), (card.hidden = true));
  const card = h(".card.merge", { hidden: !drafts[key] && "" }, h(".head", h("strong", "The merged file"), h("span.dim", "It starts as the tree has it, with the held changes that nobody opposes")),
    area, h(".foot", h("button.primary", { onclick: save }, "Record this merge"), h("button", { onclick: discard }, "Discard"), h("span.dim", "Lines that a contender wrote keep their author.")));
  const open = () => ((card.hidden = false), area.setSelectionRange(0, 0), area.focus(), (area.scrollTop = LINE * (line - 4)));
  return { card, open };
}
