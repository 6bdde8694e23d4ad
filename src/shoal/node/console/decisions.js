// Verdicts and the allowlist.

import { get, send } from "./api.js";
import { digest, quoting } from "./digests.js";
import { action, askingAction, badge, choice, el, field, fill, filtered, form, later, link, problem, said } from "./dom.js";
import { address, named, place, search, section, some, table, unspelled } from "./dom.js";
import { draftOn, dropDraft, moveDraft, retype } from "./drafts.js";
import { count, counted, moment } from "./format.js";
import { asThisPerson, signature, tokenName } from "./identity.js";
import { successorOf, userLink } from "./report.js";

export const VERDICTS = ["coordinated", "watch", "benign"];
const MOST_REMEMBERED = 200; // of a query's group, this many members are enough to know it again by
const READING_MS = 1500; // a key pressed sooner after a warning was not an answer to it

/** The author is the token's name. Those who share a token may sign too. */
export function signing() {
  const oninput = ({ target }) => signature.set(target.value);
  return field("Signed (optional)", el("input", { name: "by", value: signature.get(), oninput }));
}

export const reason = (value = "") => field("Reason", el("input", { name: "reason", required: true, value }));

export function withReason(values) {
  if (!values.reason.trim()) throw new Error("Give a reason, so that the next analyst knows why.");
  for (const [name, words, most] of [["reason", "A reason", 1000], ["by", "A signature", 100]]) {
    const length = [...values[name]].length;
    if (length > most) throw new Error(`${words} takes ${count(most)} characters, and this one has ${count(length)}.`);
  }
  return values;
}

const author = ({ by, signed }) => (signed ? `${by} (${signed})` : by);

export const signed = (each) => el("small", each.by && [said(author(each)), ", "], `${moment(each.at)} UTC`);

const restoredBy = ({ restored }) => restored && el("small", "Restored by ", said(restored.by), `, ${moment(restored.at)} UTC`);

const line = (each) => [each.verdict ? badge(each.verdict) : "Undone", " ", said(each.reason), signed(each), restoredBy(each), leavesOut(each)];

const leavesOut = ({ member_list: list }) => list?.excepted > 0 && el("small", `It leaves out ${counted(list.excepted, "member")} by name.`);

function release({ released, rulings }) {
  if (released === undefined) return null;
  const who = released ? some(released, 20, userLink) : "who they are cannot be read just now";
  return el("p.note.released", `No longer ruled ${rulings.at(-2).verdict}: `, who, ".");
}

/** Whether an Undo would leave an earlier verdict standing. */
function hasOverruled(rulings) {
  const depth = rulings.reduce((n, each) => (each.verdict ? (each.restored ? Math.max(n - 1, 1) : n + 1) : 0), 0);
  return depth > 1;
}

/** Shows a group's verdicts with `draw`. A change applies only to the revision `seen`; if there are newer, it shows them. */
function ruler(shown, draw, onChange) {
  const [path, holder] = [`verdicts/${shown.group}`, el("div")];
  async function rule(method, parameters, values, seen = shown.revision) {
    let warning;
    try {
      shown = await send(method, path + search({ ...parameters, seen }), values);
      if (!parameters.revert) sessionStorage.setItem(path, shown.revision);
    } catch (error) {
      if (error.status !== 409) throw error;
      warning = Object.assign(problem(error), { tabIndex: -1 });
      shown = await get(path);
      if (shown.revision === seen) throw error;
    }
    redraw(warning);
    warning?.focus();
    await onChange(shown, warning ? "refused" : method === "PUT" ? "saved" : "undone");
  }
  function redraw(conflict) {
    const isMine = sessionStorage.getItem(path) === String(shown.revision);
    const standing = shown.rulings.at(-1)?.verdict && shown.rulings.at(-1);
    const label = !standing || isMine ? "Undo" : ["Undo the verdict of ", said(author(standing) || "somebody")];
    const undo = standing && [
      action(label, () => rule("DELETE", { revert: true }), "button.plain"),
      hasOverruled(shown.rulings) && action("Withdraw all", () => rule("DELETE", {}), "button.plain"),
    ];
    fill(holder, conflict, draw(shown.rulings, undo, release(shown)));
  }
  redraw();
  return [holder, rule];
}

/** After a colleague's ruling, a second Enter must not overrule her. That takes a click, an edit, or a pause. */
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

/** For a query's group that has another id by now. If a colleague has ruled under that one, she is shown it first. */
async function ruleOnSuccessor(id, source, verdict, refusal) {
  const requireSamePerson = asThisPerson();
  const successor = refusal.status === 404 && source.from && (await successorOf(source, verdict.shown.map(digest)));
  if (!successor) throw refusal;
  requireSamePerson();
  try {
    await send("PUT", `verdicts/${successor}${search({ ...source, seen: 0 })}`, verdict);
    dropDraft(id);
  } catch (error) {
    if (error.status !== 409) throw error;
  }
  goOnTo(successor);
}

/** The verdict is on the `members` on screen. `source` is their result, whose evidence is kept with it. If the last
 * verdict `hasLapsed`, the form starts blank. The form holds the revision that she saw, so a draft that comes back
 * later overrules nobody unseen. */
export function verdictPanel({ id, members }, source, cover, hasLapsed, onChange) {
  function draw(rulings, undo, released) {
    const earlier = rulings.toReversed();
    return [
      undo ? el("div.standing", el("p", line(earlier.shift())), undo) : el("p.note", "No verdict. Shoal never bans anyone."),
      released,
      undo && cover.others(rulings.at(-1)),
      earlier.length > 0 && el("details", el("summary", "Earlier"), earlier.map((each) => el("p", line(each)))),
    ];
  }
  const learnExceptions = () => get("reach", { ...source, group: id }).then(({ groups }) => cover.keepOut(groups[0]), () => {});
  function panel(verdicts) {
    const seen = el("input", { name: "seen", type: "hidden", value: verdicts.revision });
    const remembered = el("input", { name: "members", type: "hidden", value: JSON.stringify(members.slice(0, MOST_REMEMBERED).map(digest)) });
    const typed = () => JSON.stringify([...new FormData(entry)]);
    let submitted, warnedOf;
    function changed({ revision }, outcome) {
      if (outcome === "saved" && typed() === submitted) {
        dropDraft(id);
        cover.forgetTicks();
      }
      if (outcome === "refused") hold(); // that does not outlast the page, so her draft keeps the revision that she had seen
      if (outcome !== "refused" && draftOn(id)) retype(seen, revision);
      else seen.value = revision;
      return onChange().then(() => void learnExceptions());
    }
    async function warnOfClaim() {
      const claimant = (await get("claims"))[verdicts.current_id]?.by;
      if ([undefined, tokenName.get(), warnedOf].includes(claimant)) return;
      warnedOf = claimant;
      hold();
      throw new Error(`Nothing was saved: ${claimant} has claimed this group. Click Save again to rule on it, which ends that claim.`);
    }
    async function save(values) {
      const [[except, include], requireSamePerson] = [cover.toSave(), asThisPerson()];
      const verdict = withReason({ verdict: values.verdict, reason: values.reason, by: values.by, except, shown: members });
      if (include.length) verdict.include = include;
      submitted = typed();
      await warnOfClaim();
      requireSamePerson();
      return rule("PUT", source, verdict, Number(values.seen)).catch((error) => ruleOnSuccessor(id, source, verdict, error));
    }
    const [[holder, rule], last] = [ruler(verdicts, draw, changed), hasLapsed ? null : verdicts.rulings.at(-1)];
    const finding = Object.assign(choice("verdict", VERDICTS, last?.verdict, "Choose…"), { required: true });
    const why = reason(last?.reason);
    Object.assign(why.lastChild, quoting(verdicts.rulings.map((each) => each.reason)));
    const fields = [field("Verdict", finding), signing(), why, seen, ...cover.fields, source.from && remembered];
    const entry = form("Save the verdict", fields, save);
    entry.append(cover.intent(), el("p.note.intent", "It will be recorded under the name ", el("strong", said(tokenName.get())), "."));
    entry.dataset.about = id;
    const hold = holdsEnter(entry);
    learnExceptions();
    return el("div.verdict", holder, entry);
  }
  return later(get(`verdicts/${id}`).then(panel));
}

/** Adds these users, or else those that the analyst types. `done` is given the allowlist, with notes on the names. */
export function allowForm(done, users) {
  const box = el("textarea", { name: "names", rows: 2, required: true });
  const typed = !users && field("Names, each on a line of its own", box);
  return form("Add to the allowlist", [typed, reason(), signing()], async ({ names, ...values }) => {
    const add = users ?? names.split("\n").map((name) => unspelled(name.trim())).filter(Boolean);
    if (!add.length) throw new Error("Give at least one name.");
    await done(await send("PATCH", "allowlist", { add, ...withReason(values) }));
    if (box.value === names) retype(box, "");
  });
}

/** The benign verdicts that have lapsed, by group. The queue knows of those that the latest result lacks. */
async function outdatedNow() {
  const report = await get("report", { verdict: "none" }).catch((error) => (error.status === 404 ? {} : Promise.reject(error)));
  const { groups } = await get("queue", { verdict: "open" }).catch((error) => (error.status === 409 ? { groups: [] } : Promise.reject(error)));
  const lapsed = groups.filter((row) => row.since_verdict.includes("outdated"));
  return { ...Object.fromEntries(lapsed.map((row) => [row.id, row])), ...report.outdated };
}

/** An undone verdict keeps its row, so that the next one does not move under the pointer. */
function verdictsTable(verdicts, outdated) {
  const standing = verdicts.filter((each) => each.group === each.current_id && each.rulings.at(-1).verdict);
  function cell(each) {
    const mark = el("span");
    const drawMark = (ids) => fill(mark, each.group in ids && [el("span.badge.bad", "changed"), " "]);
    const draw = (rulings, undo) => el("div.standing", el("p", mark, line(rulings.at(-1))), undo);
    drawMark(outdated);
    return ruler(each, draw, () => outdatedNow().then(drawMark))[0];
  }
  const columns = [
    ["Group", ({ group }) => link("lookup", { group }, group), "id"],
    ["Verdict", cell],
  ];
  standing.sort((a, b) => b.rulings.at(-1).at - a.rulings.at(-1).at);
  return standing.length ? table(columns, standing) : el("p.note", "None yet. Give one on a group's page.");
}

function allowlistParts(allowlist) {
  const [listed, takenOff] = [el("div"), el("div")];
  const rowsOf = (entries) => entries.toReversed().flatMap((entry) => entry.users.map((user) => ({ ...entry, entry, user })));
  const about = [["User", (each) => userLink(each.user)], ["Reason", (each) => [said(each.reason), signed(each)], "wide"]];
  const names = (label, rows, columnsOf, text) =>
    rows.length > 0 && filtered(label, rows, (each) => [each.user, each.reason], (kept) => table(columnsOf(kept), kept), text);
  const remove = (users) => send("PATCH", "allowlist", { remove: users, by: signature.get() });

  function drawTakenOff({ removed }) {
    const columns = [about[0], ["By", signed, "wide"]];
    fill(takenOff, removed.length > 0 && section("Taken off", names("Find a name taken off", rowsOf(removed), () => columns)));
  }
  function removal(row) {
    const gone = el("span.note", "Taken off");
    async function work(button) {
      drawTakenOff(await remove([row.user]));
      row.isGone = true;
      button.replaceWith(gone);
      listed.querySelectorAll(".together").forEach((each) => each.redraw());
    }
    return row.isGone ? gone : action("Remove", work, "button.plain");
  }
  /** Of the names that were added together, it takes only those that the search has left in the table. */
  function removalOfAll(kept) {
    const together = Map.groupBy(kept, (row) => row.entry);
    return ({ entry }) => {
      const users = () => together.get(entry).filter((row) => !row.isGone).map((row) => row.user);
      const question = () => `Take ${counted(users().length, "name")} off the allowlist?`;
      const asking = () => askingAction(() => `Remove all ${users().length}`, question, () => remove(users()).then(draw));
      const holder = el("span.together", { redraw: () => fill(holder, users().length > 1 && asking()) });
      return holder.redraw();
    };
  }
  function draw({ entries, removed, notes = {} }) {
    const columnsOf = (kept) => [...about, ["", removal, "tight"], ["", removalOfAll(kept), "tight"]];
    fill(
      listed,
      Object.entries(notes).map(([name, why]) => el("p.callout.warn", { role: "alert" }, named(name), " ", said(why), ".")),
      names("Find a name", rowsOf(entries), columnsOf, listed.querySelector(".filter")?.value),
    );
    drawTakenOff({ removed });
  }
  draw(allowlist);
  const purpose = el("p.note", "Known bots. Every result leaves them out when it is read, and lists what it hid.");
  return [section("Allowlist", purpose, el("div.narrow", allowForm(draw)), listed), takenOff];
}

export async function decisionsPage() {
  const [verdicts, allowlist, outdated] = await Promise.all([get("verdicts"), get("allowlist"), outdatedNow().catch(() => null)]);
  const unknown = !outdated && el("p.callout.warn", "The latest result cannot be read, so a benign group may have changed.");
  return [el("h1", "Decisions"), section("Verdicts", unknown, verdictsTable(verdicts, outdated ?? {})), allowlistParts(allowlist)];
}
