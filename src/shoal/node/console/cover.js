// Which of a group's members its verdict is on, and which the analyst leaves out of her next one.

import { action, el, fill, joined, named, some } from "./dom.js";
import { retype } from "./drafts.js";
import { count, counted } from "./format.js";
import { userLink } from "./report.js";

/** How much of a group its verdict covers, if that is not all of it. */
export function share(cover) {
  if (!cover?.unruled.length) return null;
  return cover.is_known ? `${count(cover.ruled.length)} of ${count(cover.ruled.length + cover.unruled.length)}` : "on whom is unknown";
}

/** The parts of a group's page that follow the verdict's cover, and the `field` that has the names to leave out. */
export function covering(group, first) {
  let [cover, ruled, excepted, leftOut] = [];
  const field = el("input", { name: "except", type: "hidden", value: JSON.stringify(first?.excepted ?? []), oninput: redraw });

  function part(spec, draw) {
    const holder = el(`${spec}.covering`, { redraw: () => fill(holder, draw()) });
    return holder.redraw();
  }
  function redraw() {
    leftOut = new Set(JSON.parse(field.value));
    document.querySelectorAll(".covering").forEach((each) => each.redraw());
  }
  function show(now) {
    [cover, ruled, excepted] = [now, new Set(now?.ruled), new Set(now?.excepted)];
    redraw();
  }
  const leaveOut = (name, isOut) => retype(field, JSON.stringify(isOut ? [...leftOut, name] : [...leftOut].filter((each) => each !== name)));

  function warning() {
    if (!cover?.unruled.length) return null;
    if (!cover.is_known) return el("p.callout.warn", "Whom the verdict covers cannot be read just now, or was never kept. So nobody counts as ruled on.");
    const unseen = cover.unruled.filter((name) => !excepted.has(name));
    const line = (names, why) => names.length > 0 && [` ${why} (${count(names.length)}): `, some(names, 8, userLink), "."];
    const title = el("strong", `The verdict covers ${share(cover)} members.`);
    return el("p.callout.warn", title, line(unseen, "Not shown when it was given"), line(cover.excepted, "Left out of it"));
  }
  function intent() {
    const covered = group.members.filter((name) => !leftOut.has(name)).length;
    if (!leftOut.size) return `It will cover the ${counted(covered, "member")} shown here. To leave one out, tick them in the table of members.`;
    const putBack = (name) => Object.assign(action("×", () => leaveOut(name, false), "button.plain"), { title: "Do not leave them out" });
    return [`It will cover ${counted(covered, "member")}, and leave out `, joined([...leftOut].map((name) => el("span", named(name), " ", putBack(name))), ", "), "."];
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
  return { field, show, columns, warning: () => part("div", warning), intent: () => part("p.note.intent", intent) };
}
