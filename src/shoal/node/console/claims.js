// Who is working on which group.

import { get, send } from "./api.js";
import { action, askingAction, el, fill, named, problem, search, spelled } from "./dom.js";
import { tokenName } from "./identity.js";

const POLL_MS = 5000;

/** The claims, which are read again every few seconds for as long as `holder` is on screen. */
export function followedClaims(holder) {
  let [assignees, changes] = [new Map(), 0];
  function show(claims) {
    assignees = new Map(Object.entries(claims).map(([id, { by }]) => [id, by]));
    holder.querySelectorAll(".claim").forEach((control) => control.redraw());
  }
  async function refresh() {
    const before = changes;
    const claims = await get("claims");
    if (before === changes) show(claims);
  }
  async function change(...request) {
    try {
      const claims = await send(...request);
      changes += 1;
      show(claims);
    } catch (error) {
      if (error.status === 409) await refresh().catch(() => {});
      throw error;
    }
  }
  const timer = setInterval(() => (holder.isConnected ? document.hidden || refresh().catch(() => {}) : clearInterval(timer)), POLL_MS);
  return {
    of: (id) => assignees.get(id) ?? null,
    isColleagues: (id) => ![null, undefined, tokenName.get()].includes(assignees.get(id)),
    learn: (rows) => rows.forEach(({ id, assignee }) => assignees.set(id, assignee)),
    claim: (groups, takeOver = false) => change("POST", "claims", { groups, take_over: takeOver }),
    release: (groups) => change("DELETE", `claims${search({ group: groups })}`),
  };
}

export function claimControl(id, claims) {
  const [own, refusal] = [el("span"), el("span")];
  const attempt = (work) => () => (fill(refusal), work().catch((error) => fill(refusal, problem(error))));
  let drawnFor;
  function content(assignee) {
    if (!assignee) return action("Claim", attempt(() => claims.claim([id])), "button.plain");
    if (!claims.isColleagues(id)) return [el("strong", "Yours"), " ", action("Release", attempt(() => claims.release([id])), "button.plain")];
    const takeOver = askingAction(() => "Take over", () => `Take it from ${spelled(assignee)}?`, attempt(() => claims.claim([id], true)));
    return [el("strong", named(assignee)), " ", takeOver];
  }
  function redraw() {
    if (drawnFor !== claims.of(id)) fill(own, content((drawnFor = claims.of(id))));
  }
  redraw();
  return el("span.claim", { redraw }, own, refusal);
}
