// The cluster's status, polled in the background, and the parts of a page that follow it.

import { get } from "./api.js";
import { el, fill } from "./dom.js";
import { token } from "./identity.js";

const RECENT = 8; // versions, among which a reissue finds a range that is no older than its own
const POLL_MS = 5000;
const PATIENCE_MS = 8000; // a node itself waits up to 3 s for the ledger, and 2 s for a hung peer

let [status, failure, asking] = [null, null, null];

/** Drawn again whenever the status is read. `failure` is why the last read failed, which leaves the status stale. */
export function live(spec, draw, drawsWithoutStatus = false) {
  const holder = el(`${spec}.live`, { redraw });
  function redraw() {
    const fresh = el(`${spec}.live`, [(status || drawsWithoutStatus) && draw(status, failure)]);
    const isSame = fresh.innerHTML === holder.drawn; // then the focus, and whatever was unfolded, can stay
    holder.drawn = fresh.innerHTML;
    return isSame ? holder : fill(holder, [...fresh.childNodes]);
  }
  return redraw();
}

export function redrawLive() {
  document.querySelectorAll(".live").forEach((holder) => holder.redraw());
}

/** Does the `work` every few seconds, until the `holder` has left the page. A failure only waits for the next time. */
export function whileShown(holder, work) {
  const timer = setInterval(() => (holder.isConnected ? document.hidden || work().catch(() => {}) : clearInterval(timer)), POLL_MS);
}

/** They are kept, for a page that is opened just as its node stops answering. */
export const otherNodes = () => JSON.parse(localStorage.getItem("nodes")) ?? [];

async function read() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const [answer, { versions }] = await Promise.all([get("status", {}, signal), get("results", { limit: RECENT }, signal)]);
  const others = answer.nodes.filter((node) => node.state === "up" && node.url !== location.origin);
  if (token.get()) localStorage.setItem("nodes", JSON.stringify(others.slice(0, 5).map(({ name, url }) => ({ name, url }))));
  return { ...answer, newest: versions[0] && { ...versions[0], isReissue: versions.slice(1).some(({ to }) => to >= versions[0].to) } };
}

export function poll() {
  asking ??= read()
    .then((answer) => ([status, failure] = [answer, null]), (error) => (failure = error))
    .then(redrawLive)
    .finally(() => (asking = null));
  return asking;
}

const pollIfWatched = () => document.hidden || !token.get() || poll();
setInterval(pollIfWatched, POLL_MS);
document.addEventListener("visibilitychange", pollIfWatched);
