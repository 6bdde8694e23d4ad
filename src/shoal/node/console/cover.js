// Which of a group's members its verdict is on, and which the analyst leaves out of her next one.

import { digest } from "./digests.js";
import { action, el, fill, joined, named, place, some } from "./dom.js";
import { retype } from "./drafts.js";
import { count, counted } from "./format.js";
import { memberLink } from "./report.js";

/** How much of a group its verdict covers, if that is not all of it. */
export function share(cover) {
  if (!cover?.unruled.length) return null;
  return cover.is_known ? `${count(cover.ruled.length)} of ${count(cover.ruled.length + cover.unruled.length)}` : "on whom is unknown";
}

/** The parts of a group's page that follow the verdict's cover. Whoever has been left out stays out, so the `fields`
 * have only the digests of the names that she has ticked or unticked herself. */
export function covering(group, first, end) {
  let [cover, ruled, excepted, leftOut, stillOut = []] = [];
  const fields = ["except", "include"].map((name) => el("input", { name, type: "hidden", value: "[]", oninput: redraw }));
  const members = new Map(group.members.map((name) => [digest(name), name]));
  const digests = () => fields.map(({ value }) => JSON.parse(value));
  const typed = () => digests().map((keys) => keys.flatMap((key) => members.get(key) ?? []));
  // Somebody who is gone from the very version in which she ticked them has been erased or allowlisted, and will not be covered.
  const [version, tickedIn] = [place()[1].get("version"), el("input", { name: "ticked_in", type: "hidden", oninput: redraw })];
  const elsewhere = () => (tickedIn.value === version ? [] : digests()[0].filter((key) => !members.has(key)));
  const tickedElsewhere = () => `You ticked ${counted(elsewhere().length, "name")} to leave out, which this result does not have.`;

  /** She may have ticked them in another result, where they had another name. */
  function toSave() {
    if (elsewhere().length) throw new Error(`Nothing was saved. ${tickedElsewhere()} Rule where you ticked, or drop those ticks.`);
    return typed();
  }
  function part(spec, draw) {
    const holder = el(`${spec}.covering`, { redraw: () => fill(holder, draw()) });
    return holder.redraw();
  }
  function redraw() {
    const [ticked, unticked] = typed();
    leftOut = new Set([...ticked, ...excepted, ...stillOut].filter((name) => !unticked.includes(name)));
    document.querySelectorAll(".covering").forEach((each) => each.redraw());
  }
  function show(now) {
    [cover, ruled, excepted] = [now, new Set(now?.ruled), new Set(now?.excepted)];
    if (now?.is_known) stillOut = now.excepted;
    redraw();
  }
  /** For those whom the cover lacks: the exceptions of a pool, a part, or a verdict that no longer stands.
   * The standing verdict also covers the `others`, whom she may have ticked in another result. */
  function keepOut({ excepted: names, others = [] }) {
    others.forEach((name) => members.set(digest(name), name));
    stillOut = [...excepted, ...names.filter((name) => group.members.includes(name))];
    redraw();
  }
  function leaveOut(name, isOut) {
    if (!elsewhere().length) retype(tickedIn, version ?? "");
    const [ticked, unticked] = digests().map((keys) => keys.filter((each) => each !== digest(name)));
    if (isOut) ticked.push(digest(name));
    else if (stillOut.includes(name)) unticked.push(digest(name));
    [ticked, unticked].forEach((keys, at) => retype(fields[at], JSON.stringify(keys)));
  }
  /** Once they are saved, they must not undo what a colleague decides later. */
  const forgetTicks = () => fields.forEach((each) => (each.value = "[]"));

  function warning() {
    if (!cover?.unruled.length) return null;
    if (!cover.is_known) return el("p.callout.warn", "Whom the verdict covers cannot be read just now, or was never kept. So nobody counts as ruled on.");
    const unseen = cover.unruled.filter((name) => !excepted.has(name));
    const line = (names, why) => names.length > 0 && [` ${why} (${count(names.length)}): `, some(names, 8, (name) => memberLink(name, end)), "."];
    const title = el("strong", `The verdict covers ${share(cover)} members.`);
    return el("p.callout.warn", title, line(unseen, "Not shown when it was given"), line(cover.excepted, "Left out of it"));
  }
  function intent() {
    const covered = group.members.filter((name) => !leftOut.has(name)).length;
    if (!leftOut.size) return `It will cover the ${counted(covered, "member")} shown here. To leave one out, tick them in the table of members.`;
    const putBack = (name) => Object.assign(action("×", () => leaveOut(name, false), "button.plain"), { title: "Do not leave them out" });
    return [`It will cover ${counted(covered, "member")}, and leave out `, joined([...leftOut].map((name) => el("span", named(name), " ", putBack(name))), ", "), "."];
  }
  function strayTicks() {
    const drop = () => retype(fields[0], JSON.stringify(digests()[0].filter((key) => members.has(key))));
    return elsewhere().length > 0 && [` ${tickedElsewhere()} `, action("Drop those ticks", drop, "button.plain")];
  }
  function others({ verdict, member_list: list }) {
    const number = cover?.is_known && list ? list.members - cover.ruled.length : 0;
    return number > 0 && el("p.note", `It also covers ${count(number)} not shown here. They stay ${verdict} if you give that verdict again, and any other releases them.`);
  }
  function box(name) {
    const onchange = ({ target }) => leaveOut(name, target.checked);
    const tick = el("input.covering.undrafted", { type: "checkbox", ariaLabel: `Leave out ${name}`, checked: leftOut.has(name), onchange });
    return Object.assign(tick, { redraw: () => (tick.checked = leftOut.has(name)) });
  }
  const standing = (name) => (ruled.has(name) ? "yes" : excepted.has(name) ? "left out" : cover?.is_known === false ? "unknown" : "no");
  const columns = (nameIn) => [
    ["Ruled on", (row) => part("span", () => standing(nameIn(row))), "tight"],
    ["Leave out", (row) => box(nameIn(row)), "tight"],
  ];
  show(first);
  return { fields: [...fields, tickedIn], toSave, show, keepOut, forgetTicks, columns, others: (ruling) => part("div", () => others(ruling)), warning: () => part("div", warning), intent: () => part("p.note.intent", () => [intent(), strayTicks()]) };
}
