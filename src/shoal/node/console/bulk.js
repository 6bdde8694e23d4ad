// Claims and verdicts on the groups that are chosen in the queue.

import { get, send } from "./api.js";
import { batchOf } from "./batch.js";
import { reason, signing, VERDICTS, withReason } from "./decisions.js";
import { action, badge, choice, el, field, fill, form, named, said, some, table } from "./dom.js";
import { dropDraft } from "./drafts.js";
import { count, counted } from "./format.js";
import { asThisPerson } from "./identity.js";

const GROUPS_A_CALL = 25;

const people = (number) => (number === 1 ? "1 person" : `${count(number)} people`);

async function inCalls(items, call) {
  const [answers, requireSamePerson] = [[], asThisPerson()];
  for (let first = 0; first < items.length; first += GROUPS_A_CALL) {
    requireSamePerson();
    answers.push(await call(items.slice(first, first + GROUPS_A_CALL)));
  }
  return answers;
}

/** A verdict takes two steps. The first shows whom it would cover, and the second gives it to just those.
 * `tick` marks the chosen groups in the list, and says how many of them it has. */
export function bulkPanel(tick, claims, onRuled) {
  const [label, review, outcome] = [el("strong"), el("div"), el("div.outcome")];
  const verdict = Object.assign(choice("verdict", VERDICTS, "", "Choose…"), { required: true });
  const state = () => JSON.stringify([...new FormData(entry)]);
  let reviewed;
  const entry = form("Review", [field("Verdict", verdict), reason(), signing()], async (values) => {
    const [asked, mine] = [withReason({ verdict: values.verdict, reason: values.reason, by: values.by }), state()];
    const groups = (await inCalls(batch.ids(), (group) => get("reach", { group }))).flatMap((each) => each.groups);
    if (mine !== state()) return;
    reviewed = mine;
    fill(outcome);
    fill(review, confirmation(groups, asked, claims, give, () => fill(review))).querySelector(".cancel").focus();
  });
  const batch = batchOf(entry);
  async function give(groups, values) {
    const seen = groups.map(({ id, version, seen, fingerprint }) => ({ id, version, seen, fingerprint }));
    const answers = [];
    const failure = await inCalls(seen, async (some) => answers.push(await send("POST", "verdicts", { ...values, groups: some }))).then(
      () => null,
      (error) => (answers.length ? error : Promise.reject(error)),
    );
    const [ruled, refused] = [answers.flatMap((each) => each.ruled), answers.flatMap((each) => Object.entries(each.refused))];
    batch.finish(ruled);
    if (!entry.isConnected && !batch.ids().length) dropDraft(entry.dataset.about);
    fill(review);
    fill(outcome, [
      ruled.length > 0 && el("p.callout.good", { role: "status" }, `Ruled ${counted(ruled.length, "group")} ${values.verdict}.`),
      refused.map(([id, why]) => el("p.callout.bad", { role: "alert" }, `${id} was not ruled on: `, said(why), ".")),
      failure && el("p.callout.bad", { role: "alert" }, "The groups that are still chosen may not have been ruled on: ", said(failure.message)),
    ]);
    if (outcome.isConnected) await onRuled();
  }
  const deeds = { "Claim these": claims.claim, "Release these": claims.release, "Untick these": batch.remove };
  const claiming = el("p", label, Object.entries(deeds).map(([words, deed]) => [" ", action(words, () => deed(batch.ids()))]));
  const panel = el("div.bulk", claiming, entry, review);
  function redraw() {
    const chosen = new Set(batch.ids());
    const elsewhere = chosen.size - tick(chosen);
    [panel.hidden, label.textContent] = [!chosen.size, `${counted(chosen.size, "group")} chosen${elsewhere ? `, ${count(elsewhere)} not in this list` : ""}`];
    if (reviewed !== state()) fill(review);
  }
  entry.addEventListener("input", redraw);
  return { node: el("div.at-foot", outcome, panel), redraw, batch };
}

function confirmation(reached, values, claims, give, cancel) {
  claims.learn(reached);
  const groups = reached.filter(({ id }) => !claims.isColleagues(id));
  const [covered, overruled] = [new Set(groups.flatMap((each) => each.members)).size, groups.filter((each) => each.verdict).length];
  const fate = (each) => (each.verdict === values.verdict ? "Still covered: " : `No longer ruled ${each.verdict}: `);
  const others = (each) => each.others?.length > 0 && el("small", fate(each), some(each.others, 6));
  const columns = [
    ["Group", (each) => each.id, "id"],
    ["Covers", (each) => count(each.members.length), "number"],
    ["Members", (each) => [some(each.members, 6), each.excepted.length > 0 && el("small", "Still left out: ", some(each.excepted, 6)), others(each)], "wide"],
    ["Keywords", (each) => some(each.keywords, 4, said)],
    ["Verdict now", (each) => each.verdict && badge(each.verdict), "tight"],
  ];
  return el(
    "div.review",
    { role: "alertdialog", ariaLabel: "Whom the verdict covers" },
    el(
      "p",
      ["The verdict ", badge(values.verdict), " covers ", el("strong", people(covered)), ` in ${counted(groups.length, "group")}.`],
      overruled > 0 && ` It overrules ${counted(overruled, "verdict")}.`,
      reached.filter((each) => !groups.includes(each)).map((each) => [` ${each.id} is left out, since `, named(each.assignee), " has claimed it."]),
    ),
    groups.length > 0 && table(columns, groups, 100),
    el("p", groups.length > 0 && action(`Rule on ${people(covered)}`, () => give(groups, values), "button.primary"), " ", action("Cancel", cancel, "button.cancel")),
  );
}
