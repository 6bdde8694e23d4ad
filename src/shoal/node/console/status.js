// The cluster's status, polled in the background, and the parts of a page that follow it.

import { get, token } from "./api.js";
import { el, fill } from "./dom.js";

const POLL_MS = 10_000;

export let status = null;
let failure = null;
let asking = null;

/** Drawn again whenever the status is read, and empty until it has been. `failure` is why the last read failed. */
export function live(spec, draw) {
  const redraw = () => fill(holder, status && draw(status, failure));
  const holder = el(`${spec}.live`, { redraw });
  return redraw();
}

export function redrawLive() {
  document.querySelectorAll(".live").forEach((holder) => holder.redraw());
}

export function poll() {
  asking ??= get("status")
    .then((answer) => ([status, failure] = [answer, null]), (error) => (failure = error))
    .then(redrawLive)
    .finally(() => (asking = null));
  return asking;
}

setInterval(() => document.hidden || !token.get() || poll(), POLL_MS);
