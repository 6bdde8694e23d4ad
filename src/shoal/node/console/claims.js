// Who is working on which group.

import { get, send } from "./api.js";
import { action, askingAction, el, fill, named, problem, search, spelled } from "./dom.js";
import { tokenName } from "./identity.js";
import { whileShown } from "./status.js";

const GROUPS_A_CALL = 200;

/** The claims, which are read again every few seconds for as long as `holder` is on screen.
 * A claim is refused if a colleague has ruled since the group's row was read, and then `readRows` is called. */
export function followedClaims(holder, readRows) {
  const ruledAt = new Map();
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
      if (error.status === 409) await Promise.allSettled([refresh(), readRows()]);
      throw error;
    }
  }
  function learn(rows) {
    for (const { id, assignee, ruled_at: at } of rows) {
      assignees.set(id, assignee);
      if (at !== undefined) ruledAt.set(id, at);
    }
    holder.querySelectorAll(".claim").forEach((control) => control.redraw());
  }
  async function inCalls(groups, call) {
    for (let first = 0; first < groups.length; first += GROUPS_A_CALL) {
      await call(groups.slice(first, first + GROUPS_A_CALL)).catch((error) => {
        throw first ? new Error(`The first ${first} groups are done. For the next, the node said: ${error.message}`) : error;
      });
    }
  }
  whileShown(holder, refresh);
  return {
    of: (id) => assignees.get(id) ?? null,
    isColleagues: (id) => ![null, undefined, tokenName.get()].includes(assignees.get(id)),
    learn,
    claim: (groups, takeOver = false) => inCalls(groups, (some) => change("POST", "claims", { groups: some, take_over: takeOver, ruled_at: Object.fromEntries(some.map((id) => [id, ruledAt.get(id)])) })),
    release: (groups) => inCalls(groups, (some) => change("DELETE", `claims${search({ group: some })}`)),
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
