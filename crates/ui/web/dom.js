// Builds elements. Strings only ever become text nodes, and the page's policy forbids parsing any as HTML.

// Characters that would be invisible, or would reorder what is around them.
const HIDDEN = /[\0-\x08\x0b-\x1f\x7f\u061c\u200b\u200e\u200f\u202a-\u202e\u2066-\u2069\ufeff]/g;

const visible = (text) => text.replace(HIDDEN, (c) => `‹U+${c.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}›`);

/** Replaces an element's children. Arrays are flattened, and `null` and `false` are left out. */
export function fill(element, ...children) {
  const kept = children.flat(Infinity).filter((child) => child != null && child !== false);
  element.replaceChildren();
  for (const child of kept) element.append(child instanceof Node ? child : visible(String(child)));
  return element;
}

function build(element, classes, children) {
  const options = children[0]?.constructor === Object ? children.shift() : {};
  if (classes.length) element.setAttribute("class", classes.join(" "));
  for (const [name, value] of Object.entries(options)) {
    if (value == null || value === false) continue;
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.entries(value).forEach((entry) => element.style.setProperty(...entry));
    else element.setAttribute(name, value);
  }
  return fill(element, children);
}

/** `h("a.big", {href}, "text")`. The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(tag || "div"), classes, children);
}

export function svg(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, children);
}

export const $ = (selector) => document.querySelector(selector);

export const empty = (title, ...more) => h(".empty", h("strong", title), more.length > 0 && h("p", more));

export const problem = (error) => (error.name === "AbortError" ? null : h(".notice.bad", { role: "alert" }, error.message));

export const panel = (title, extra, ...body) => h("section.panel", h("h2", title, h("span.extra", extra)), body);

/** A button that puts what `load` gives in its own place. If that fails, it can be pressed again. */
export function more(label, load) {
  let failure;
  const button = h("button.more", {
    async onclick() {
      button.disabled = true;
      failure?.remove();
      try {
        button.replaceWith(...fill(h(""), await load()).childNodes);
      } catch (error) {
        button.disabled = false;
        if ((failure = problem(error))) button.before(failure);
      }
    },
  }, label);
  return button;
}
