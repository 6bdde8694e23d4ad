// Which of a group's members its verdict is on, and whom the analyst's next one would be on.

import { digest } from "./digests.js";
import { action, el, fill, named, place, problem, some, table } from "./dom.js";
import { retype } from "./drafts.js";
import { count, counted } from "./format.js";
import { consequences, previewOf, sparing, unforeseenIn } from "./outcome.js";
import { memberLink, userLink } from "./report.js";

/** How much of a group its verdict covers, if that is not all of it. */
export function share(cover) {
  if (!cover?.unruled.length) return null;
  return cover.is_known ? `${count(cover.ruled.length)} of ${count(cover.ruled.length + cover.unruled.length)}` : "on whom is unknown";
}

function part(spec, draw) {
  const holder = el(`${spec}.covering`, { redraw: () => fill(holder, draw()) });
  return holder.redraw();
}

const redraw = () => document.querySelectorAll(".covering").forEach((each) => each.redraw());

/** An inclusion answers one decision, so a draft's tick cannot overrule a later one. */
const inclusionOf = ({ name, decision }) => digest(`${decision.sequence} ${name}`);

/** The parts of a group's page that follow its verdict's cover, and the node's preview of the next.
 * The `fields` have digests of just the names that she has ticked or unticked herself. */
export function covering(group, first, { source, to: end }) {
  const [except, include, tickedIn] = ["except", "include", "ticked_in"].map((name) => el("input", { name, type: "hidden", value: name === "ticked_in" ? "" : "[]" }));
  const names = new Map(group.members.map((name) => [digest(name), name]));
  const keysIn = ({ value }) => JSON.parse(value);
  const toggle = (field, key, isIn) => retype(field, JSON.stringify([...keysIn(field).filter((each) => each !== key), ...(isIn ? [key] : [])]));
  const ticked = () => keysIn(except).flatMap((key) => names.get(key) ?? []);
  const toInclude = (passed) => passed.filter((each) => keysIn(include).includes(inclusionOf(each))).map(({ name }) => name);
  let [cover, ruled, excepted] = [];
  let [others, passed, leftOut] = [[], new Map(), new Set()];
  let [verdict, preview] = ["", {}]; // `preview` is the last that was asked for
  let outcome; // of the last preview that has been answered

  // Somebody who is gone from the very version in which she ticked them has been erased or allowlisted, and will not be covered.
  const version = place()[1].get("version");
  const strays = () => (tickedIn.value === version ? [] : keysIn(except).filter((key) => !names.has(key)));
  const aboutStrays = () => `You ticked ${counted(strays().length, "name")} to leave out, which this result does not have.`;

  function refresh() {
    const included = toInclude([...passed.values()]);
    leftOut = new Set([...ticked(), ...[...passed.keys()].filter((name) => !included.includes(name))]);
    redraw();
  }
  /** Until she has chosen a verdict, the form says whom `coordinated` would pass over. */
  const previewUnder = (id) => previewOf(id, source, { verdict: verdict || "coordinated", except: ticked(), shown: group.members }, toInclude);

  /** Asks the node again if her choices have changed, or if the last answer `isStale`. */
  function follow(chosen = verdict, isStale = false) {
    verdict = chosen;
    const key = JSON.stringify([verdict, ticked(), include.value]);
    if (isStale || key !== preview.key) {
      const mine = (preview = { key, isPending: true });
      mine.answer = previewUnder(group.id).then((answer) => (mine.outcome = answer), (error) => (mine.failure = error)).then(() => {
        mine.isPending = false;
        if (mine !== preview) return;
        if (mine.outcome) [outcome, passed] = [mine.outcome, new Map(mine.outcome.passed_over.map((each) => [each.name, each]))];
        refresh();
      });
    }
    refresh();
    return preview.answer;
  }
  /** The request that saves just what is on screen. A preview that is on its way may only confirm that. */
  async function toSave() {
    if (strays().length) throw new Error(`Nothing was saved. ${aboutStrays()} Rule where you ticked, or drop those ticks.`);
    const [before, answered] = [unforeseenIn(outcome, group.members), follow(verdict, Boolean(preview.failure))];
    const mine = preview;
    await answered;
    if (mine.failure) throw mine.failure;
    if (mine.key === preview.key && unforeseenIn(mine.outcome, group.members) === before) return mine.outcome.request;
    throw Object.assign(new Error("Nothing was saved yet. Read whom this verdict touches, and click Save again."), { isWarning: true });
  }
  /** The same for a group that has another id by now, or null if she would be surprised by what it does there. */
  async function toSaveUnder(id) {
    const there = await previewUnder(id);
    return unforeseenIn(there, group.members) === unforeseenIn(outcome, group.members) ? there.request : null;
  }
  function show(now) {
    [cover, ruled, excepted] = [now, new Set(now?.ruled), new Set(now?.excepted)];
    redraw();
  }
  /** The standing verdict also covers these, whom she may have ticked in another result. */
  function showOthers(unshown) {
    (others = unshown).forEach((name) => names.set(digest(name), name));
    follow();
  }
  function leaveOut(name, isOut) {
    if (!strays().length) retype(tickedIn, version ?? "");
    if (passed.has(name)) toggle(include, inclusionOf(passed.get(name)), !isOut);
    toggle(except, digest(name), isOut && !passed.has(name));
  }
  /** Once they are saved, they must not undo what a colleague decides later. */
  const forgetTicks = () => (except.value = include.value = "[]");

  function box(name, ariaLabel, meansOut = true) {
    const oninput = ({ target }) => leaveOut(name, target.checked === meansOut);
    const tick = el("input.covering.undrafted", { type: "checkbox", ariaLabel, oninput });
    return Object.assign(tick, { redraw: () => Object.assign(tick, { checked: leftOut.has(name) === meansOut }) }).redraw();
  }
  function warning() {
    if (!cover?.unruled.length) return null;
    if (!cover.is_known) return el("p.callout.warn", "Whom the verdict covers cannot be read just now, or was never kept. So nobody counts as ruled on.");
    const unseen = cover.unruled.filter((name) => !excepted.has(name));
    const line = (names, why) => names.length > 0 && [` ${why} (${count(names.length)}): `, some(names, 8, (name) => memberLink(name, end)), "."];
    const title = el("strong", `The verdict covers ${share(cover)} members.`);
    return el("p.callout.warn", title, line(unseen, "Not shown when it was given"), line(cover.excepted, "Left out of it"));
  }
  function whomItCovers() {
    const covered = group.members.filter((name) => !leftOut.has(name)).length;
    if (!leftOut.size) return `It will cover the ${counted(covered, "member")} shown here. To leave one out, tick them in the table of members.`;
    const putBack = (name) => Object.assign(action("×", () => leaveOut(name, false), "button.plain"), { title: "Do not leave them out" });
    const spares = verdict === "coordinated" && ticked().length > 0 && " Whoever you tick is spared in every group, until an analyst includes them.";
    return [`It will cover ${counted(covered, "member")}, and leave out `, some([...leftOut], 20, (name) => el("span", named(name), " ", putBack(name))), ".", spares];
  }
  function strayTicks() {
    const drop = () => retype(except, JSON.stringify(keysIn(except).filter((key) => names.has(key))));
    return strays().length > 0 && [` ${aboutStrays()} `, action("Drop those ticks", drop, "button.plain")];
  }
  /** It is drawn again only for other decisions, so that a box keeps the focus. */
  function passedOver() {
    const holder = el("div.passed.covering");
    const columns = [["Include", ({ name }) => box(name, `Include ${name}`, false), "tight"], ["Passed over", ({ name, decision }) => [memberLink(name, end), el("small", sparing(decision))]]];
    holder.redraw = () => {
      const rows = [...passed.values()];
      if (holder.drawn !== (holder.drawn = JSON.stringify(rows))) fill(holder, rows.length > 0 && table(columns, rows, 10));
      return holder;
    };
    return holder.redraw();
  }
  function intent() {
    const effects = () => [
      preview.failure && preview.failure.status !== 404 && problem({ message: `What this verdict would do cannot be read. ${preview.failure.message}` }),
      verdict && outcome?.request.verdict === verdict && consequences(outcome, false),
    ];
    const holder = el("div.intent.covering", el("p.note", part("span", () => [whomItCovers(), strayTicks()])), passedOver(), part("div.effects", effects));
    return Object.assign(holder, { redraw: () => Object.assign(holder, { ariaBusy: String(preview.isPending ?? true) }) }).redraw();
  }
  function alsoCovered({ verdict: standing }) {
    const words = `. They stay ${standing} if you give that verdict again, and lose it with any other.`;
    return others.length > 0 && el("p.note", `It also covers ${count(others.length)} not shown here: `, some(others, 8, userLink), words);
  }
  const standing = (name) => (ruled.has(name) ? "yes" : excepted.has(name) ? "left out" : cover?.is_known === false ? "unknown" : "no");
  const columns = (nameIn, label = (name) => `Leave out ${name}`) => [
    ["Ruled on", (row) => part("span", () => standing(nameIn(row))), "tight"],
    ["Leave out", (row) => box(nameIn(row), label(nameIn(row))), "tight"],
  ];
  show(first);
  return {
    fields: [except, include, tickedIn],
    follow,
    toSave,
    toSaveUnder,
    show,
    showOthers,
    forgetTicks,
    columns,
    intent,
    others: (ruling) => part("div", () => alsoCovered(ruling)),
    warning: () => part("div", warning),
  };
}
