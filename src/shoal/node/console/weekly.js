// For the page of decisions: each day's counts, and the exports that a report needs.

import { download, get } from "./api.js";
import { action, el, field, fill, form, section, table } from "./dom.js";
import { count, duration, iso } from "./format.js";

const [DAY_S, USUAL_DAYS] = [86400, 7];
const wait = (seconds) => (seconds === null ? "" : duration(seconds));
const COLUMNS = [
  ["Day", ({ day }) => day, "tight"],
  ["New groups", (it) => count(it.none + it.coordinated + it.watch + it.benign + it.hidden), "number"],
  ["Their accounts", ({ accounts }) => count(accounts), "number"],
  ["Median wait", (it) => wait(it.median_wait_s), "number"],
  ["Longest wait", (it) => wait(it.longest_wait_s), "number"],
  ["Decisions", ({ decisions }) => count(decisions), "number"],
  ["Banned", ({ banned }) => count(banned), "number"],
  ["Released", ({ released }) => count(released), "number"],
];

/** Both days are included, and an empty one sets no limit. Nothing is read until it is asked for. */
export function weeklyPart() {
  const first = el("input", { name: "first", type: "date", min: "1970-01-01", value: iso(Date.now() / 1000 - (USUAL_DAYS - 1) * DAY_S).slice(0, 10) });
  const [last, counts] = [el("input", { name: "last", type: "date", min: "1970-01-01" }), el("div")];
  const span = () => ({ from: first.value ? first.valueAsNumber / 1000 : null, to: last.value ? last.valueAsNumber / 1000 + DAY_S : null });
  async function show() {
    const days = await get("decisions/days", span());
    fill(counts, days.length ? table(COLUMNS, days.toReversed(), 14) : el("p.note", "Those days have no new group and no decision."));
  }
  const exports = [
    action("Each person's decisions", () => download("decisions", { ...span(), format: "csv" })),
    action("Daily counts", () => download("decisions/days", { ...span(), format: "csv" })),
  ];
  return section(
    "Report",
    el("div.title", el("p.note", "Days are in UTC. A wait is from a group's alert to its first verdict."), el("div.exports", el("span.note", "Export"), exports)),
    form("Count", [field("First day", first), field("Last day", last)], show),
    counts,
  );
}
