// The plot of groups by the day on which they were first seen, and by their verdict.

import { saveAs } from "./api.js";
import { el, table } from "./dom.js";
import { count, counted, iso, sum } from "./format.js";

const KINDS = { coordinated: "coordinated", watch: "watch", benign: "benign", hidden: "hidden by a rule", none: "no verdict" };
const [DAY_S, FEWEST_DAYS, MOST_DAYS] = [86400, 14, 60];

const total = (counts) => sum(Object.keys(KINDS).map((kind) => counts[kind] ?? 0));

/** The plot has the last days, with a gap for each that had no new group. The table has every day. */
export function daysPlot(days) {
  if (!days.length) return null;
  const [first, last] = [days[0], days.at(-1)].map(({ day }) => Date.parse(day) / 1000);
  const length = Math.min(Math.max((last - first) / DAY_S + 1, FEWEST_DAYS), MOST_DAYS);
  const byDay = new Map(days.map((each) => [each.day, each]));
  const shown = Array.from({ length }, (_, n) => iso(last - (length - 1 - n) * DAY_S).slice(0, 10)).map((day) => byDay.get(day) ?? { day });
  const most = Math.max(...shown.map(total));
  const columns = [["Day", ({ day }) => day, "tight"], ...Object.entries(KINDS).map(([kind, name]) => [name, (each) => count(each[kind]), "number"])];
  return el(
    "figure.days",
    el("div.stacks", { role: "img", ariaLabel: "New groups by day and verdict" }, shown.map((each) => stack(each, most))),
    el("div.ticks", el("span", shown[0].day), el("span", shown.at(-1).day)),
    el(
      "figcaption.legend",
      el("span", `New groups by day, up to ${count(most)}:`),
      Object.entries(KINDS).map(([kind, name]) => el("span", el(`i.cell.of-${kind}`), name)),
    ),
    el("details", el("summary", "The counts as a table"), el("div.narrow", table(columns, days.toReversed(), 14))),
  );
}

/** The very counts that are shown. They hold no user's text. */
export function exportDays(days) {
  const columns = ["day", "none", "coordinated", "watch", "benign", "hidden"];
  const rows = [columns, ...days.map((each) => columns.map((column) => each[column]))];
  saveAs("shoal-queue-days.csv", new Blob(rows.map((row) => `${row.join(",")}\r\n`), { type: "text/csv" }));
}

function stack(counts, most) {
  const kinds = Object.keys(KINDS).filter((kind) => counts[kind]);
  const parts = kinds.map((kind) => el(`i.of-${kind}`));
  parts.forEach((part, n) => (part.style.height = `${(100 * counts[kinds[n]]) / most}%`));
  const title = [`${counts.day}: ${counted(total(counts), "group")}`, ...kinds.map((kind) => `${count(counts[kind])} ${KINDS[kind]}`)].join(", ");
  return el("div", { title }, parts);
}
