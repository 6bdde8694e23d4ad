// Calls to the node that served this page.

import { el, search } from "./dom.js";
import { credentials } from "./identity.js";
import { afterProgress, PROGRESS } from "./progress.js";

/** A `status` of 0 means that the node did not answer. */
export class Refusal extends Error {
  constructor(status, reason) {
    super(`${reason[0].toUpperCase()}${reason.slice(1)}.`);
    this.status = status;
  }
}

/** How many erasures had ended before the latest answer. When that rises, whatever is on screen may name the erased. */
export let erasures = null;

function noteErasures({ headers }) {
  if (!headers.has("Shoal-Erasures")) return;
  const before = erasures;
  erasures = Math.max(before, headers.get("Shoal-Erasures"));
  if (before !== null && erasures > before) dispatchEvent(new Event("erased"));
}

function silent() {
  throw new Refusal(0, "this node does not answer");
}

/** The API names the type that it expected, which only a programmer can use. */
function plainly(reason) {
  if (!/^the (parameters are|body is) not what this call takes/.test(reason)) return reason;
  const name = reason.match(/`\$\.(\w+)|field `(\w+)/)?.findLast(Boolean);
  return `the value${name ? ` for "${name.replaceAll("_", " ")}"` : ""} is missing or cannot be used, so check the form and the address`;
}

async function call(method, path, body, signal) {
  const headers = credentials();
  if (/^(report|evidence|case)\?/.test(path)) headers[PROGRESS] = "1";
  let response = await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(body), signal }).catch(silent);
  noteErasures(response);
  if (response.headers.has(PROGRESS)) response = await afterProgress(response).catch(silent);
  if (response.ok) return response;
  const answer = await response.json().catch(() => ({}));
  throw new Refusal(response.status, plainly(answer.error) || `the node answered with status ${response.status}`);
}

export const send = async (...request) => (await call(...request)).json().catch(silent);

export const get = (path, parameters = {}, signal) => send("GET", path + search(parameters), undefined, signal);

/** The `name` of whom a proxy has signed on, or the `error` that says why they may not. Without sign-on it has neither. */
export async function signedOn() {
  const answer = await fetch("v1/me").then((response) => response.json()).catch(() => ({}));
  return answer.name || /sign-on/.test(answer.error) ? answer : {};
}

/** With the `fingerprint` by which an export can demand to be of the same. */
export async function getReport(parameters) {
  const response = await call("GET", `report${search(parameters)}`);
  const report = await response.json().catch(silent);
  return { hidden: [], verdicts: {}, covers: {}, outdated: {}, ...report, fingerprint: response.headers.get("Shoal-Fingerprint") };
}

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
  saveAs(response.headers.get("Content-Disposition").split('"')[1], await response.blob());
}

export function saveAs(name, blob) {
  const href = URL.createObjectURL(blob);
  el("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
