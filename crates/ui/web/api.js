// Calls to the local process, which holds the key.

import { param } from "./words.js";

async function post(url, body, signal, at, branch) {
  const headers = { "Content-Type": "application/json", Authorization: `Bearer ${localStorage.session}` };
  if (at) headers.At = encodeURIComponent(at);
  if (branch) headers.Branch = encodeURIComponent(branch);
  let response;
  try {
    response = await fetch(url, { method: "POST", headers, body: JSON.stringify(body), signal });
  } catch (error) {
    throw signal?.aborted ? error : new Error("`ogv ui` is not answering. If it has stopped, start it again and open its new link.");
  }
  if (response.ok) return response.json();
  const isJson = response.headers.get("Content-Type") === "application/json";
  const { code, message } = isJson ? await response.json() : { message: await response.text() };
  throw Object.assign(new Error(message), { code });
}

/** Reads the branch that the address names, and at its tag or token, if any. */
export const call = (name, body = {}, signal) => post(`/api/${name}`, body, signal, param("at"), param("branch"));

/** Acts on the branch that the address names, as that is now. */
export const callHere = (name, body = {}) => post(`/api/${name}`, body, undefined, null, param("branch"));

/** Reads main as it is now, whatever the address names. */
export const callNow = (name, body = {}, signal) => post(`/api/${name}`, body, signal);

const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Trades the link's ticket for a session, and waits for the cluster. A used link is good in the browser that used it. */
export async function enter(onFailure) {
  const ticket = location.hash.match(/^#ticket=(\w+)/)?.[1];
  if (ticket) {
    history.replaceState(null, "", localStorage.wanted ?? "#/activity");
    delete localStorage.wanted;
    await post("/enter", { ticket }).then(({ session }) => (localStorage.session = session), () => {});
  }
  for (;;) {
    try {
      return await callNow("welcome");
    } catch (error) {
      onFailure(error);
      // The link that lets this browser in leads on to the place that was asked for.
      if (error.code === "forbidden") return void (localStorage.wanted = location.hash);
      await pause(1000);
    }
  }
}

const troubles = new Map();

/** Repeats `step` while the tab is visible. The longer a step takes, the less often it runs. */
export async function poll(every, signal, step) {
  const report = (message) => {
    if (message) troubles.set(step, message);
    else troubles.delete(step);
    document.getElementById("trouble").textContent = troubles.values().next().value ?? "";
  };
  signal?.addEventListener("abort", () => report(null));
  while (!signal?.aborted) {
    const began = performance.now();
    await step().then(() => report(null), (error) => report(!signal?.aborted && error.message));
    await pause(Math.max(every, Math.min(3 * (performance.now() - began), 5 * every)));
    while (document.hidden) await new Promise((resume) => document.addEventListener("visibilitychange", resume, { once: true }));
  }
}
