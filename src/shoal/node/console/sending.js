// Sends a verdict on many groups, a few at a time. Its progress is in the tab's storage, so a reload can say what was saved.

import { get, send } from "./api.js";
import { asThisPerson } from "./identity.js";
import { isHersSince } from "./verdicts.js";

const GROUPS_A_CALL = 4; // as many as a node rules on at once, so that Cancel soon takes effect

let running = null;

/** The last verdict on many groups, if there is one to tell of. `ruled` are saved, and those `in_doubt` were sent but not answered.
 * `ticked` are ruled, but still chosen in the queue's draft. */
export const progress = () => {
  const stored = JSON.parse(sessionStorage.getItem("sending"));
  return stored && { ...stored, isRunning: running !== null, isStopping: running?.isStopping };
};

export function note(changes) {
  sessionStorage.setItem("sending", JSON.stringify({ ...JSON.parse(sessionStorage.getItem("sending")), ...changes }));
}

export const forget = () => sessionStorage.removeItem("sending");

const tell = () => dispatchEvent(new Event("sending"));

function noteRuled(ids, changes) {
  const { ruled, ticked } = progress();
  note({ ruled: [...ruled, ...ids], ticked: [...ticked, ...ids], ...changes });
}

export function stop() {
  if (running) running.isStopping = true;
  tell();
}

export async function sendToAll(groups, values) {
  const [requireSamePerson, mine] = [asThisPerson(), (running = {})];
  forget();
  note({ verdict: values.verdict, total: groups.length, ruled: [], ticked: [], refused: {}, in_doubt: [] });
  try {
    for (let first = 0; first < groups.length && !mine.isStopping; first += GROUPS_A_CALL) {
      const some = groups.slice(first, first + GROUPS_A_CALL).map(({ id, version, seen, fingerprint }) => ({ id, version, seen, fingerprint }));
      note({ in_doubt: some });
      tell();
      const answer = await send("POST", "verdicts", { ...values, groups: some }).catch((error) => error);
      requireSamePerson();
      if (answer instanceof Error) return note({ failure: answer.message, ...(answer.status >= 400 && answer.status < 500 && { in_doubt: [] }) });
      noteRuled(answer.ruled, { in_doubt: [], refused: { ...progress().refused, ...answer.refused } });
    }
  } finally {
    running = null;
    tell();
  }
}

/** Asks whether those in doubt have been saved after all. */
export async function settleDoubts() {
  const { in_doubt: asked = [], isRunning } = progress() ?? {};
  if (isRunning || !asked.length) return;
  const areSaved = await Promise.all(asked.map(async ({ id, seen }) => isHersSince(await get(`verdicts/${id}`), seen)));
  if (!areSaved.includes(true) || JSON.stringify(progress()?.in_doubt) !== JSON.stringify(asked) || running) return;
  noteRuled(asked.filter((_, at) => areSaved[at]).map(({ id }) => id), { in_doubt: asked.filter((_, at) => !areSaved[at]) });
  tell();
}
