// Claims and verdicts on the groups that are chosen in the queue.

import { get } from "./api.js";
import { batchOf } from "./batch.js";
import { action, badge, choice, el, field, fill, form, link, named, said, some, table } from "./dom.js";
import { count, counted } from "./format.js";
import { groupLink, people, sparing } from "./outcome.js";
import { forget, note, progress, sendToAll, settleDoubts, stop } from "./sending.js";
import { reason, signing, withReason } from "./signing.js";
import { whileShown } from "./status.js";
import { VERDICTS } from "./verdicts.js";

const GROUPS_A_CALL = 25;

let showProgress = () => {}; // of the panel that was drawn last
addEventListener("sending", () => showProgress());

/** Each group's reach, or else its `id` and the `refusal` that it met, as one does that has expired. */
async function reachOf(ids) {
  const reached = [];
  const ofAll = async (group) => (await get("reach", { group })).groups;
  const unlessGone = (instead) => (error) => ([400, 404].includes(error.status) ? instead(error) : Promise.reject(error));
  const ofOne = (id) => ofAll(id).catch(unlessGone(({ message }) => ({ id, refusal: message })));
  for (let first = 0; first < ids.length; first += GROUPS_A_CALL) {
    const some = ids.slice(first, first + GROUPS_A_CALL);
    reached.push(...(await ofAll(some).catch(unlessGone(() => Promise.all(some.map(ofOne))))).flat());
  }
  return reached;
}

/** A verdict takes two steps. The first shows whom it would cover, and the second gives it to just those.
 * `tick` marks the chosen groups in the list, and gives those that it lacks. */
export function bulkPanel(tick, claims, onRuled) {
  const [label, review, outcome] = [el("strong"), el("div"), el("div.outcome")];
  const verdict = Object.assign(choice("verdict", VERDICTS, "", "Choose…"), { required: true });
  const state = () => JSON.stringify([...new FormData(entry)]);
  let reviewed;
  const entry = form("Review", [field("Verdict", verdict), reason(), signing()], async (values) => {
    const [asked, mine] = [withReason({ verdict: values.verdict, reason: values.reason, by: values.by }), state()];
    const groups = await reachOf(batch.ids());
    if (mine !== state()) return;
    reviewed = mine;
    dismiss();
    const give = (chosen) => (fill(review), sendToAll(chosen, asked));
    fill(review, confirmation(groups, asked, claims, give, () => fill(review))).querySelector(".cancel").focus();
  });
  const batch = batchOf(entry);
  const dismiss = () => (forget(), fill(outcome));
  const cancel = action("Cancel", stop);
  let drawnWith = progress()?.ruled.length ?? 0;
  function drawProgress() {
    const now = progress();
    entry.inert = Boolean(now?.isRunning);
    fill(outcome, now && (now.isRunning ? underWay(now, cancel) : report(now, dismiss)));
    if (!now || !outcome.isConnected) return;
    if (now.ticked.length) {
      note({ ticked: [] });
      batch.finish(now.ticked);
    }
    if (!now.isRunning && drawnWith !== (drawnWith = now.ruled.length + Object.keys(now.refused).length)) onRuled();
    if (!now.isRunning && !now.in_doubt.length) note({ isTold: true });
  }
  if (progress()?.isTold) forget();
  (showProgress = drawProgress)();
  settleDoubts().catch(() => {});
  whileShown(outcome, settleDoubts);

  let elsewhere = [];
  const deeds = { "Claim these": claims.claim, "Release these": claims.release, "Untick these": batch.remove };
  const untickRest = action("Untick those not in this list", () => batch.remove(elsewhere));
  const claiming = el("p", label, Object.entries(deeds).map(([words, deed]) => [" ", action(words, () => deed(batch.ids()))]), " ", untickRest);
  const panel = el("div.bulk", claiming, entry, review);
  function redraw() {
    const chosen = new Set(batch.ids());
    elsewhere = tick(chosen);
    [panel.hidden, untickRest.hidden] = [!chosen.size, !elsewhere.length];
    label.textContent = `${counted(chosen.size, "group")} chosen${elsewhere.length ? `, ${count(elsewhere.length)} not in this list` : ""}`;
    if (reviewed !== state()) fill(review);
    if (progress()) queueMicrotask(drawProgress); // once her draft is all back
  }
  entry.addEventListener("input", redraw);
  return { node: el("div.at-foot", outcome, panel), redraw, batch };
}

function underWay({ verdict, total, ruled, refused, isStopping }, cancel) {
  const bar = el("progress", { max: total, value: ruled.length + Object.keys(refused).length, ariaLabel: "The verdict's progress" });
  return el("p.callout", bar, ` ${count(ruled.length)} of ${counted(total, "group")} saved as ${verdict}. `, isStopping ? "Stopping after those under way…" : cancel);
}

function report({ verdict, total, ruled, refused, in_doubt: doubts, failure }, dismiss) {
  const rest = total - ruled.length - Object.keys(refused).length - doubts.length;
  const alert = (...words) => el("p.callout.bad", { role: "alert" }, words);
  return [
    ruled.length > 0 && el("p.callout.good", { role: "status" }, `Ruled ${counted(ruled.length, "group")} ${verdict}.`),
    ruled.length > 0 && ruled.length < total && el("p.callout.good", "Those are ", some(ruled, 8, groupLink), "."),
    Object.entries(refused).map(([id, why]) => alert(`${id} was not ruled on: `, said(why), ".")),
    doubts.length > 0 && alert(some(doubts.map(({ id }) => id), 8, groupLink), " got no answer, and are not known to be saved. This page goes on checking."),
    (rest > 0 || failure) && alert(`It was stopped with ${counted(rest, "group")} not ruled on, which are still chosen. `, failure && said(failure), " ", action("Dismiss", dismiss, "button.plain")),
  ];
}

/** The standing verdict, if it is given again, still leaves out whom it did. */
function under(verdict, reach) {
  const leftOut = new Set(reach.verdict === verdict ? reach.left_out : []);
  return { ...reach, members: reach.members.filter((name) => !leftOut.has(name)), left_out: [...leftOut] };
}

function confirmation(reached, values, claims, give, cancel) {
  const known = reached.filter(({ refusal }) => !refusal).map((each) => under(values.verdict, each));
  claims.learn(known);
  const groups = known.filter(({ id }) => !claims.isColleagues(id));
  const [covered, overruled] = [new Set(groups.flatMap((each) => each.members)).size, groups.filter((each) => each.verdict).length];
  const line = (words, names, show) => names?.length > 0 && el("small", words, some(names, 6, show, show ? "; " : ", "));
  const members = (each) => [
    some(each.members, 6),
    each.verdict === values.verdict && el("small", `It adds ${people(each.adds)} to that verdict.`),
    each.verdict === values.verdict && line("It still leaves out: ", each.left_out),
    line("Passed over: ", each.passed_over, ({ name, decision }) => el("span", named(name), ", ", sparing(decision))),
    each.passed_over.length > 0 && el("small", "To include them, rule on ", link("group", { version: each.version, kept: !each.version, group: each.id }, "the group's own page"), "."),
    line("Still left out: ", each.left_out),
    line("On the allowlist: ", each.allowlisted),
    line("Only in long results, and not covered: ", each.long_members),
    line(each.verdict === values.verdict ? "Still covered: " : `No longer ruled ${each.verdict}: `, each.others),
  ];
  const columns = [
    ["Group", (each) => each.id, "id"],
    ["Covers", (each) => count(each.members.length), "number"],
    ["Members", members, "wide"],
    ["Keywords", (each) => some(each.keywords, 4, said)],
    ["Verdict now", (each) => each.verdict && badge(each.verdict), "tight"],
  ];
  const why = ({ refusal, assignee }) => (refusal ? [". ", said(refusal)] : [", since ", named(assignee), " has claimed it."]);
  return el(
    "div.review",
    { role: "alertdialog", ariaLabel: "Whom the verdict covers" },
    el(
      "p",
      ["The verdict ", badge(values.verdict), " covers ", el("strong", people(covered)), ` in ${counted(groups.length, "group")}.`],
      overruled > 0 && ` It overrules ${counted(overruled, "verdict")}.`,
      reached.filter(({ id, refusal }) => refusal || claims.isColleagues(id)).map((each) => [` ${each.id} is left out`, why(each)]),
    ),
    groups.length > 0 && table(columns, groups, 100),
    el("p", groups.length > 0 && action(`Rule on ${people(covered)}`, () => give(groups), "button.primary"), " ", action("Cancel", cancel, "button.cancel")),
  );
}
