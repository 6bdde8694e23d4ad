// Triage: one result's groups, strongest first.

import { share } from "./cover.js";
import { address, badge, choice, clickDone, el, field, fill, link, place, problem, said, section, some } from "./dom.js";
import { named, slipIn, spelledName, table, unspelled } from "./dom.js";
import { count, counted, percent } from "./format.js";
import { makeLink } from "./make.js";
import { FIRST_LONG } from "./notices.js";
import { sparkline } from "./plots.js";
import { filterOf, heading, keywordLink, missingWindows, nextLong, nextRefresh, readReport, titleOf, wholeness } from "./report.js";
import { live } from "./status.js";
import { surgesNote } from "./surges.js";
import { PATTERNS, terms } from "./terms.js";

export async function groupsPage(parameters, view) {
  const report = await readReport(parameters, view, filterOf(parameters));
  if (!report) return parameters.has("long") ? noLongResult(view.reload) : noResult(view.reload);
  const groups = report.groups.length + (report.filter?.left_out ?? 0);
  const [nothing, list] = [report.failure ? "failed" : "no data", { report }];
  return [
    heading(report, `${titleOf(report)}: ${report.messages ? counted(groups, "group") : nothing}`, () => (list.slip ? Promise.reject(list.slip) : list.report)),
    wholeness(report, link("coverage", report.source, "Coverage")),
    surgesNote(report),
    groups ? [terms(), filterable(report, filterOf(parameters), list)] : nothingFound(report),
    hiddenByAllowlist(report),
    nearestMisses(report),
  ];
}

export function campaignsPage(parameters, view) {
  const version = Number(parameters.get("version"));
  if (version > 0 && version < FIRST_LONG) {
    throw Object.assign(new Error(`Version ${version} is not a long result.`), { remedy: link("groups", { version }, "Show its groups") });
  }
  return groupsPage(new URLSearchParams({ ...Object.fromEntries(parameters), long: true }), view);
}

function noLongResult(reload) {
  const waiting = live("p", (status) => {
    if (!status.long?.version) return `Nothing has been published; ${nextLong(status)}.`;
    return el("button.primary", { onclick: reload }, "Show the long result");
  });
  return el("div.empty.warn", el("h1", "No long result yet"), el("p", "A long result has the campaigns of the last days."), waiting);
}

function noResult(reload) {
  const waiting = live("p", (status) => {
    if (!status.latest_version) return `Nothing has been published; ${nextRefresh(status)}.`;
    return el("button.primary", { onclick: reload }, `Show version ${status.latest_version}`);
  });
  return el("div.empty.warn", el("h1", "No result yet"), waiting, link("coverage", {}, "See what has been saved"));
}

function nothingFound(report) {
  if (!report.messages) {
    const reason = report.failure ? "was analysed for" : missingWindows(report).length ? "could be read for" : "was saved for";
    const what = report.rooms ? "these rooms in this range" : "this range";
    return el("div.empty.warn", el("h2", "No data"), el("p", `No message ${reason} ${what}, so nothing is known.`));
  }
  const title = report.hidden.length ? "No groups beyond the allowlist" : "No groups";
  return el("div.empty", el("h2", title), el("p", `Shoal examined ${counted(report.messages, "message")}.`));
}

/** The address holds the filter and the version, so that going back finds the same list. `list` has the report to export. */
function filterable(first, filter, list) {
  const holder = el("div.ranking", { onkeydown: stepThroughRows }, ranking(first, filter));
  const pin = () => history.replaceState(history.state, "", address("groups", { ...first.source, ...filter }));
  async function apply() {
    if ((list.slip = slipIn(controls))) {
      filter = { ...filter }; // so that an answer which is on its way does not replace the sentence
      fill(holder, problem(list.slip)).ariaBusy = "false";
      return;
    }
    const typed = [...new FormData(controls)].map(([name, value]) => [name, unspelled(value.trim())]);
    const mine = (filter = Object.fromEntries(typed));
    pin();
    holder.ariaBusy = "true";
    list.report = readReport(place()[1], {}, mine);
    const drawn = await list.report.then((report) => ranking(report, mine), problem);
    await clickDone();
    if (mine === filter) fill(holder, drawn).ariaBusy = "false";
  }
  function clearOnEscape({ key, target }) {
    if (key !== "Escape" || !target.matches("input")) return;
    target.value = "";
    apply();
  }
  const applyIfCleared = ({ target }) => target.type === "search" && !target.value && apply();
  const input = (name, type = "search") => el("input", { name, type, value: filter[name] && spelledName(filter[name]) });
  const pick = (name, blank, ...options) => choice(name, options, filter[name], blank);
  const controls = el(
    "form.filters",
    { onchange: apply, oninput: applyIfCleared, onkeydown: clearOnEscape, onsubmit: (event) => event.preventDefault() },
    field("Room", input("in_room")),
    field("Keyword", input("keyword")),
    field("Member", input("user")),
    first.version && field("History", pick("status", "any", "new", "continuing", "returning")),
    field("Verdict", pick("verdict", "any", "none", "partial", "coordinated", "watch", "benign", "hidden")),
    field("Least size", Object.assign(input("min_size", "number"), { min: 0 })),
    first.version && field("Least growth", input("min_growth", "number")),
    field("Sort by", pick("sort", "score", "size", ...(first.version ? ["growth"] : []))),
  );
  holder.onclick = pin;
  return [controls, holder];
}

export function stepThroughRows(event) {
  const row = event.target.closest("tr");
  const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.querySelector("a").focus();
}

/** These are no stops for the Tab key, since they are on the group's page too. */
export const firstFew = (items, most, show) => [
  items.slice(0, most).map((item) => [Object.assign(show(item), { tabIndex: -1 }), " "]),
  items.length > most && el("span.note", `+${items.length - most}`),
];

function ranking(report, filter) {
  const open = ({ id }) => link("group", { ...report.source, ...filter, group: id }, id);
  const columns = [
    ["Group", (group) => [open(group), kindOf(group, report.published?.[group.id])], "id"],
    ["Score", (group) => count(group.score), "number"],
    ["Members", (group) => count(group.members.length), "number"],
    report.version && ["History", (group) => pastOf(report.tracking[group.id]), "tight"],
    ["Timeline", (group) => sparkline(group.timeline, report), "tight"],
    ["Keywords", (group) => firstFew(group.keywords, 4, keywordLink), "wide"],
    ["Busiest rooms", (group) => firstFew(group.rooms, 2, named), "half"],
    ["Verdict", (group) => verdictOf(report, group.id), "tight"],
  ];
  const { left_out: leftOut, busiest_rooms_only: isPartial } = report.filter ?? {};
  return [
    isPartial && el("p.callout.warn", "The messages have expired, so only each group's busiest rooms were searched."),
    leftOut > 0 && el("p.note", `The filter leaves out ${counted(leftOut, "group")}. Every match is exact.`),
    report.groups.length ? table(columns, report.groups, 100) : el("div.empty", el("p", "Nothing matches.")),
  ];
}

function verdictOf({ verdicts, covers, outdated, by_rule: rules = {} }, id) {
  if (id in rules) return Object.assign(link("rules", { rule: rules[id] }, el("span.badge.benign", "by rule")), { tabIndex: -1 });
  if (id in outdated) return [el("span.badge.bad", "changed"), el("small", "was benign")];
  return id in verdicts && [badge(verdicts[id].verdict), el("small", share(covers[id]))];
}

/** The published groups that some members of a query's group are in. */
export const inPublished = (published) =>
  some(published, 2, ({ id, version, members }) => el("span", `${count(members)} in `, link("group", { version, group: id }, id)));

export const kindOf = ({ pattern }, published) =>
  published
    ? [el("small", pattern), el("small", inPublished(published))]
    : el("small", { title: PATTERNS[pattern] ?? "" }, pattern, pattern === "conversation" && ": no accusation");

function pastOf(track) {
  if (!track) return null;
  const [joined, left] = [track.joined.length, track.left.length];
  const change = [joined && `${count(joined)} joined`, left && `${count(left)} left`].filter(Boolean).join(", ");
  return [badge(track.status), el("small", change)];
}

function nearestMisses({ version, rejected = [] }) {
  const columns = [
    ["Members", (each) => count(each.size), "number"],
    ["Likelihood", (each) => percent(each.probability), "number"],
    ["Keywords", (each) => some(each.keywords, 4)],
    ["Rooms", (each) => some(each.rooms, 2)],
    ["Why not", (each) => some(each.reasons, 2, said, " "), "wide"],
    version && ["", (each) => each.keywords.length > 0 && makeLink({ version, near_miss: rejected.indexOf(each) + 1 }), "tight"],
  ];
  const title = `${counted(rejected.length, "candidate")} came close, but not close enough to be reported`;
  return rejected.length > 0 && el("details", el("summary", title), table(columns, rejected));
}

export function hiddenByAllowlist({ hidden }) {
  const columns = [
    ["Group", (each) => each.group, "id"],
    ["Hidden", (each) => (each.whole ? "the whole group" : counted(each.members.length, "member")), "tight"],
    ["Allowlisted members", (each) => some(each.members, 8)],
    ["Keywords", (each) => some(each.keywords, 4, said)],
  ];
  const edit = el("p", link("decisions", {}, "Edit the allowlist"));
  return hidden.length > 0 && section("Hidden by the allowlist", table(columns, hidden), edit);
}
