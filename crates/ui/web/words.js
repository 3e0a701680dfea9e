// How paths, authors, operations, times and numbers look, the same everywhere.

import { h } from "./dom.js";

/** Paths travel percent-encoded, as they may be any bytes. */
export function readable(path) {
  const binary = path.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(parseInt(digits, 16)));
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(Uint8Array.from(binary, (c) => c.charCodeAt(0)));
}

export const encoded = (text) =>
  encodeURIComponent(text).replaceAll("%2F", "/").replace(/[!'()*~]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);

export const baseName = (path) => readable(path.slice(path.lastIndexOf("/") + 1));

export function pathLink(path, href = `#/files/${path}`) {
  const directory = readable(path.slice(0, path.lastIndexOf("/") + 1));
  return h("a.path", { href, title: readable(path) }, h("span.dim", directory), h("span", baseName(path)));
}

export function crumbs(path) {
  const parts = path ? path.split("/") : [];
  const link = (part, at) => [h("span.dim", "/"), h("a", { href: `#/files/${parts.slice(0, at + 1).join("/")}` }, readable(part))];
  return h("h1.crumbs", h("a", { href: "#/files" }, "root"), parts.map(link));
}

const PEOPLE = { hues: [60, 10, 95, 35, 345], given: new Map() };
const AGENTS = { hues: [255, 160, 305, 205, 135, 280, 230, 182], given: new Map() };

/** People get warm colours and agents cool ones. The first few of each never share one, as hashed names would. */
export function tint({ name, agent }) {
  const { hues, given } = agent ? AGENTS : PEOPLE;
  if (!given.has(name) && given.size < 4 * hues.length) given.set(name, given.size);
  const turn = given.get(name) ?? [...name].reduce((hash, c) => (hash * 31 + c.codePointAt(0)) % 65521, 0);
  return { "--hue": hues[turn % hues.length] };
}

export function role({ agent, sponsor, vouched_by }) {
  if (vouched_by) return `vouched for by ${vouched_by}`;
  return agent ? (sponsor ? `agent of ${sponsor}` : "agent") : "person";
}

export const author = (who) =>
  h(`span.who.${who.agent ? "agent" : "person"}`, { style: tint(who), title: `${who.name}, ${role(who)}` }, who.name);

/** The address of the current view, with one parameter changed. */
export function here(name, value) {
  const [route, query] = location.hash.split("?");
  const params = new URLSearchParams(query);
  if (value) params.set(name, value);
  else params.delete(name);
  return `${route || "#/activity"}${params.size ? `?${params}` : ""}`;
}

export const opLink = (id) => h("a.id", { href: here("op", id) }, id.slice(0, 12));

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
