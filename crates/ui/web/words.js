// How paths, authors, operations, times and numbers look, the same everywhere.

import { h } from "./dom.js";

/** Paths travel percent-encoded, as they may be any bytes. */
export function readable(path) {
  const binary = path.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(parseInt(digits, 16)));
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(Uint8Array.from(binary, (c) => c.charCodeAt(0)));
}

export const encoded = (text) =>
  encodeURIComponent(text).replaceAll("%2F", "/").replace(/[!'()*~]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);

/** A path as someone has typed it, such as `./src/`. */
export const typedPath = (text) => encoded(text.split("/").filter((part) => part && part !== ".").join("/"));

export const baseName = (path) => readable(path.slice(path.lastIndexOf("/") + 1));

/** With `file`, the link leads to that file wherever it has been moved. */
export function pathLink(path, file) {
  const href = to(`files/${path}`, { file });
  const directory = readable(path.slice(0, path.lastIndexOf("/") + 1));
  return h("a.path", { href, title: readable(path) }, h("span.dim", directory), h("span", baseName(path)));
}

export function crumbs(path) {
  const parts = path ? path.split("/") : [];
  const link = (part, at) => [h("span.dim", "/"), h("a", { href: to(`files/${parts.slice(0, at + 1).join("/")}`) }, readable(part))];
  return h("h1.crumbs", h("a", { href: to("files") }, "root"), parts.map(link));
}

const PEOPLE = [60, 10, 95, 35, 345];
const AGENTS = [255, 160, 305, 205, 135, 280, 230, 182];
const REMEMBERED = 256;

// Each author's place among the hues, kept across reloads. A name's own hash is the first choice.
const given = new Map(JSON.parse(localStorage.tints ?? "[]"));

/** People get warm colours and agents cool ones. The first few of each never share one, as hashed names would. */
export function tint({ name, agent }) {
  const [hues, key] = [agent ? AGENTS : PEOPLE, `${agent ? "a" : "p"}${name}`];
  const hashed = [...name].reduce((hash, c) => (hash * 31 + c.codePointAt(0)) % 65521, 0) % hues.length;
  if (!given.has(key) && given.size < REMEMBERED) {
    const taken = new Set([...given].filter(([other]) => other[0] === key[0]).map(([, place]) => place));
    given.set(key, hues.map((_, step) => (hashed + step) % hues.length).find((place) => !taken.has(place)) ?? hashed);
    localStorage.tints = JSON.stringify([...given]);
  }
  return { "--hue": hues[given.get(key) ?? hashed] };
}

export function role({ agent, sponsor, vouched_by }) {
  if (vouched_by) return `vouched for by ${vouched_by}`;
  return agent ? (sponsor ? `agent of ${sponsor}` : "agent") : "person";
}

export const author = (who) =>
  h(`span.who.${who.agent ? "agent" : "person"}`, { style: tint(who), title: `${who.name}, ${role(who)}` }, who.name);

export const param = (name) => new URLSearchParams(location.hash.split("?")[1]).get(name);

function address(route, params) {
  const query = new URLSearchParams(Object.entries(params).filter(([, value]) => value));
  return query.size ? `${route}?${query}` : route;
}

/** The address of another view, at the same tag and on the same branch. */
export const to = (route, params) => address(`#/${route}`, { at: param("at"), branch: param("branch"), ...params });

/** Shows an address afresh, also if it is the current one. */
export function visit(address) {
  const before = location.href;
  location.hash = address;
  if (location.href === before) dispatchEvent(new Event("revisit"));
}

/** The address of the current view, with some parameters changed. */
export function here(params) {
  const [route, query] = location.hash.split("?");
  return address(route || "#/activity", { ...Object.fromEntries(new URLSearchParams(query)), ...params });
}

/** The address of the current view, with the drawer open on an operation, or closed. */
export const withOp = (op, file) => here({ op, of: file });

export const opLink = (id) => h("a.id", { href: withOp(id) }, id.slice(0, 12));

export const labels = (map) => Object.entries(map).map(([key, value]) => h("span.tag", `${key}=${value}`));

const AGES = [[31536000, "y"], [86400, "d"], [3600, "h"], [60, "m"], [1, "s"]];

export const time = (stamp) => new Date(stamp).toLocaleString("en-GB", { day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" });

export function age(stamp) {
  const seconds = (Date.now() - stamp) / 1000;
  const [size, unit] = AGES.find(([size]) => seconds >= size) ?? [];
  const text = unit ? `${Math.floor(seconds / size)}${unit}` : seconds > -60 ? "now" : "ahead";
  return h("time.dim", { onpointerenter: ({ target }) => (target.title = time(stamp)) }, text);
}

const NUMBER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const number = (value) => (value == null ? "–" : NUMBER.format(value));

export const count = (value, thing) => `${number(value)} ${thing}${value === 1 ? "" : "s"}`;

export function size(bytes) {
  if (bytes == null) return "–";
  const power = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}
