// Calls to the node that served this page.

import { el, search } from "./dom.js";

// Each token that has signed in has a slot in the browser's storage, and each tab remembers which slot is its own.
const slot = () => sessionStorage.getItem("slot") ?? localStorage.getItem("slot") ?? "";

function forgetTab() {
  sessionStorage.clear();
  dispatchEvent(new Event("forgotten"));
}

/** The signature and whatever else the browser has kept belong to the token's holder, and go with the token. */
export const token = {
  get() {
    const value = localStorage.getItem(`token${slot()}`);
    if (value) sessionStorage.setItem("slot", slot());
    return value;
  },
  set(value) {
    if (value === token.get()) return;
    const known = Object.keys(localStorage).find((key) => key.startsWith("token") && localStorage.getItem(key) === value);
    const own = known?.slice("token".length) ?? ` ${Math.random()}`;
    forgetTab();
    localStorage.setItem(`token${own}`, value);
    for (const storage of [localStorage, sessionStorage]) storage.setItem("slot", own);
  },
  /** This tab's token only. */
  drop() {
    const own = slot();
    for (const key of ["token", "by"]) localStorage.removeItem(key + own);
    forgetTab();
    sessionStorage.setItem("slot", own);
  },
  forgetAll() {
    localStorage.clear();
    forgetTab();
  },
};

export const signature = {
  get: () => localStorage.getItem(`by${slot()}`) ?? "",
  set: (value) => localStorage.setItem(`by${slot()}`, value),
};

/** A `status` of 0 means that the node did not answer. */
export class Refusal extends Error {
  constructor(status, reason) {
    super(`${reason[0].toUpperCase()}${reason.slice(1)}.`);
    this.status = status;
  }
}

function silent() {
  throw new Refusal(0, "this node does not answer");
}

async function call(method, path, body, signal) {
  const headers = { Authorization: `Bearer ${(token.get() ?? "").replace(/[^ -~]/g, "?")}` };
  const response = await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(body), signal }).catch(silent);
  if (response.ok) return response;
  const answer = await response.json().catch(() => ({}));
  throw new Refusal(response.status, answer.error || `the node answered with status ${response.status}`);
}

export const send = async (...request) => (await call(...request)).json().catch(silent);

export const get = (path, parameters = {}, signal) => send("GET", path + search(parameters), undefined, signal);

/** Every page of a look-up, as one answer. */
export async function lookUp(parameters) {
  const whole = await get("lookup", parameters);
  for (let page = whole; page.next; ) {
    page = await get("lookup", { ...parameters, before: page.next });
    whole.matches = whole.matches.concat(page.matches);
    whole.unreadable.push(...page.unreadable);
    whole.searched += page.searched;
    whole.people &&= page.people;
  }
  return whole;
}

export async function download(path, parameters) {
  const response = await call("GET", path + search(parameters));
  const href = URL.createObjectURL(await response.blob());
  el("a", { href, download: response.headers.get("Content-Disposition").split('"')[1] }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
