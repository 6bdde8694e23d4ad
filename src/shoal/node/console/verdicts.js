// Giving and undoing one group's verdict. Each change is refused unless it still does what its preview said.

import { get, send } from "./api.js";
import { digest, quoting } from "./digests.js";
import { action, address, badge, choice, el, field, fill, form, later, place, problem, said, search } from "./dom.js";
import { draftOn, dropDraft, moveDraft, retype } from "./drafts.js";
import { counted, moment } from "./format.js";
import { asThisPerson, tokenName } from "./identity.js";
import { intakeAsked, intakeFields, intakeLine, newcomersPart } from "./newcomers.js";
import { consequences } from "./outcome.js";
import { successorOf } from "./report.js";
import { author, reason, signed, signing, withReason } from "./signing.js";
import { whileShown } from "./status.js";

export const VERDICTS = ["coordinated", "watch", "benign"];
const MOST_REMEMBERED = 200; // of a query's group, this many members are enough to know it again by
const READING_MS = 1500; // a key pressed sooner after a warning was not an answer to it

const restoredBy = ({ restored }) => restored && el("small", "Restored by ", said(restored.by), `, ${moment(restored.at)} UTC`);

const leavesOut = ({ member_list: list }) => list?.excepted > 0 && el("small", `It leaves out ${counted(list.excepted, "member")} by name.`);

const decisionLine = (each) => [each.verdict ? badge(each.verdict) : "Undone", " ", said(each.reason), signed(each), restoredBy(each), leavesOut(each)];

export const rulingLine = (each) => [decisionLine(each), intakeLine(each)];

/** Whether an Undo would leave an earlier verdict standing. */
function hasOverruled(rulings) {
  const depth = rulings.reduce((n, each) => (each.verdict ? (each.restored ? Math.max(n - 1, 1) : n + 1) : 0), 0);
  return depth > 1;
}

/** Whether she has changed these verdicts since the revision `seen`. For a call whose answer was lost. */
export const isHersSince = ({ revision, rulings }, seen) => revision !== seen && (rulings.at(-1)?.restored ?? rulings.at(-1))?.by === tokenName.get();

const refusals = new Map(); // by group, for a page that a refusal has made to be read again

/** Shows a group's verdicts with `draw`. A change applies only to the revision `seen`; if there are newer, it shows them.
 * `members` are those on screen. */
export function ruler(shown, draw, onChange, members = []) {
  const [path, holder, asking] = [`verdicts/${shown.group}`, el("div"), el("div")];
  let lost; // the change whose answer did not come

  async function rule(method, parameters, values, seen = shown.revision, part = "") {
    const done = method === "PUT" ? "saved" : "undone";
    lost = null;
    try {
      shown = await send(method, path + part + search({ ...parameters, seen }), values);
    } catch (error) {
      if (error.status === 0) return findOut((lost = { seen, done }));
      if (error.status !== 409) throw error;
      shown = await get(path);
      refusals.set(path, error);
      redraw(Object.assign(problem(error), { tabIndex: -1 })).firstChild.focus();
      if (!(await onChange(shown, "refused"))) refusals.delete(path);
      return;
    }
    if (!parameters.revert && !part) sessionStorage.setItem(path, shown.revision);
    redraw();
    await onChange(shown, done);
  }
  /** The node may yet carry out a call that it has not answered. */
  async function findOut(change) {
    const now = await get(path).catch(() => null);
    if (change !== lost) return;
    if (!now) return fill(holder, problem({ message: "The node did not answer, so it is not known whether that was saved. This page will say once it can." }));
    if (now.revision === shown.revision) return redraw(problem({ message: "The node did not answer, and has not saved that so far." }));
    [shown, lost] = [now, null];
    redraw();
    await onChange(shown, isHersSince(now, change.seen) ? change.done : "refused");
  }
  /** It asks first if it would ban anybody, or release anybody who is not on screen. */
  async function takeBack(revert) {
    const [outcome, onScreen] = [await get(`${path}/preview`, { revert }), new Set(members)];
    const work = () => rule("DELETE", { revert, fingerprint: outcome.fingerprint });
    const isPlain = !outcome.banned.length && outcome.released.every((name) => onScreen.has(name));
    if (isPlain || outcome.revision !== shown.revision) return work();
    const cancel = action("Cancel", () => fill(asking));
    fill(asking, el("div.callout.warn", { role: "alertdialog", ariaLabel: "What this would do" }, consequences(outcome, false), cancel, " ", action("Yes", work)));
    cancel.focus();
  }
  function redraw(trouble) {
    const isMine = sessionStorage.getItem(path) === String(shown.revision);
    const standing = shown.rulings.at(-1)?.verdict && shown.rulings.at(-1);
    const label = !standing || isMine ? "Undo" : ["Undo the verdict of ", said(author(standing) || "somebody")];
    const undo = standing && [
      action(label, () => takeBack(true), "button.plain"),
      hasOverruled(shown.rulings) && action("Withdraw all", () => takeBack(false), "button.plain"),
    ];
    const endIntake = (keep) => rule("DELETE", { keep }, undefined, shown.revision, "/newcomers");
    const done = shown.outcome && el("div.note.released", consequences(shown.outcome, true));
    return fill(holder, trouble, draw(shown.rulings, undo, [fill(asking), done], endIntake));
  }
  redraw(refusals.has(path) && problem(refusals.get(path)));
  refusals.delete(path);
  whileShown(holder, async () => lost && findOut(lost));
  return [holder, rule];
}

/** After a warning, a second Enter must not go past it. That takes a click, an edit, or a pause. */
function holdsEnter(entry) {
  let warnedAt = null;
  const button = entry.querySelector("button.primary");
  entry.addEventListener("input", () => (warnedAt = null));
  button.addEventListener("click", (event) => {
    const isMeant = event.detail > 0 || (document.activeElement === button && Date.now() - warnedAt > READING_MS);
    if (warnedAt && !isMeant) event.preventDefault();
    else warnedAt = null;
  });
  return () => (warnedAt = Date.now());
}

/** Shows the group that this page's has become, with her draft. */
export function goOnTo(successor) {
  const parameters = place()[1];
  const was = parameters.get("group");
  moveDraft(was, successor, document.querySelector(".verdict [name=reason]")?.value);
  location.replace(address("group", { ...Object.fromEntries(parameters), room: parameters.getAll("room"), group: successor, was }));
}

/** For a query's group that has another id by now. If a verdict would do something else under that one, she is shown it first. */
async function ruleOnSuccessor({ id, members }, source, cover, words, refusal) {
  const requireSamePerson = asThisPerson();
  const successor = refusal.status === 404 && source.from && (await successorOf(source, members.map(digest)));
  if (!successor) throw refusal;
  try {
    const request = await cover.toSaveUnder(successor);
    requireSamePerson();
    if (request) await send("PUT", `verdicts/${successor}${search({ ...source, seen: 0 })}`, { ...request, ...words }).then(() => dropDraft(id));
  } catch (error) {
    if (error.status !== 409) throw error;
  }
  goOnTo(successor);
}

/** The verdict is on the group's members on screen. `source` is their result, whose evidence is kept with it. If the last
 * verdict `hasLapsed`, the form starts blank. The form holds the revision that she saw, so a draft that comes back
 * later overrules nobody unseen. `onChange` says whether it has had the page read again. */
export function verdictPanel(group, source, cover, hasLapsed, onChange) {
  const { id, members } = group;
  const grown = () => Promise.all([onChange(), cover.follow(undefined, true), learnOthers()]);
  function draw(rulings, undo, effects, endIntake) {
    const earlier = rulings.toReversed();
    return [
      undo ? el("div.standing", el("p", decisionLine(earlier.shift())), undo) : el("p.note", "No verdict. Shoal never bans anyone."),
      effects,
      undo && rulings.at(-1).newcomers && newcomersPart(id, endIntake, grown),
      undo && cover.others(rulings.at(-1)),
      earlier.length > 0 && el("details", el("summary", "Earlier"), earlier.map((each) => el("p", rulingLine(each)))),
    ];
  }
  const learnOthers = () => get("reach", { ...source, group: id }).then(({ groups }) => cover.showOthers(groups[0].others), () => {});
  function panel(verdicts) {
    const seen = el("input", { name: "seen", type: "hidden", value: verdicts.revision });
    const remembered = el("input", { name: "members", type: "hidden", value: JSON.stringify(members.slice(0, MOST_REMEMBERED).map(digest)) });
    const typed = () => JSON.stringify([...new FormData(entry)]);
    let submitted, warnedOf;
    async function changed({ revision }, outcome) {
      if (outcome === "saved" && typed() === submitted) {
        dropDraft(id);
        cover.forgetTicks();
      }
      if (outcome === "undone") intake.untick();
      if (outcome === "refused") hold(); // that does not outlast the page, so her draft keeps the revision that she had seen
      if (outcome !== "refused" && draftOn(id)) retype(seen, revision);
      else seen.value = revision;
      const [isReadAgain] = await Promise.all([onChange(), cover.follow(finding.value, true), learnOthers()]);
      return isReadAgain;
    }
    async function warnOfClaim() {
      const claimant = (await get("claims"))[verdicts.current_id]?.by;
      if ([undefined, tokenName.get(), warnedOf].includes(claimant)) return;
      warnedOf = claimant;
      throw Object.assign(new Error(`Nothing was saved: ${claimant} has claimed this group. Click Save again to rule on it, which ends that claim.`), { isWarning: true });
    }
    async function save(values) {
      const [words, requireSamePerson] = [{ ...withReason({ reason: values.reason, by: values.by }), ...intakeAsked(values) }, asThisPerson()];
      submitted = typed();
      try {
        const request = await cover.toSave();
        await warnOfClaim();
        requireSamePerson();
        await rule("PUT", source, { ...request, ...words }, Number(values.seen));
      } catch (error) {
        if (error.isWarning) hold();
        await ruleOnSuccessor(group, source, cover, words, error);
      }
    }
    const [[holder, rule], last] = [ruler(verdicts, draw, changed, members), hasLapsed ? null : verdicts.rulings.at(-1)];
    const finding = Object.assign(choice("verdict", VERDICTS, last?.verdict, "Choose…"), { required: true });
    const why = reason(last?.reason);
    Object.assign(why.lastChild, quoting(verdicts.rulings.map((each) => each.reason)));
    const intake = intakeFields(finding);
    const fields = [field("Verdict", finding), signing(), why, intake, seen, ...cover.fields, source.from && remembered];
    const entry = form("Save the verdict", fields, save);
    cover.follow(finding.value);
    entry.append(cover.intent(), el("p.note.intent", "It will be recorded under the name ", el("strong", said(tokenName.get())), "."));
    entry.dataset.about = id;
    entry.addEventListener("input", () => (intake.redraw(), cover.follow(finding.value)));
    const hold = holdsEnter(entry);
    learnOthers();
    return el("div.verdict", holder, entry);
  }
  return later(get(`verdicts/${id}`).then(panel));
}
