// Triage: one result's groups, strongest first.

import { badge, el, filtered, link, said, section, some, table } from "./dom.js";
import { count, counted } from "./format.js";
import { sparkline } from "./plots.js";
import { heading, keywordLink, missingWindows, nextRefresh, readReport, titleOf, wholeness } from "./report.js";
import { live } from "./status.js";

export async function groupsPage(parameters, reload) {
  const report = await readReport(parameters);
  if (!report) return noResult(reload);
  return [
    heading(report, `${titleOf(report)}: ${report.messages ? counted(report.groups.length, "group") : "no data"}`),
    wholeness(report, link("coverage", report.source, "Coverage")),
    report.groups.length ? ranking(report) : nothingFound(report),
    hiddenByAllowlist(report),
  ];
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
    const reason = missingWindows(report).length ? "could be read for" : "was saved for";
    return el("div.empty.warn", el("h2", "No data"), el("p", `No message ${reason} this range, so nothing is known.`));
  }
  const title = report.hidden.length ? "No groups beyond the allowlist" : "No groups";
  return el("div.empty", el("h2", title), el("p", `Shoal examined ${counted(report.messages, "message")}.`));
}

function ranking(report) {
  const columns = [
    ["Group", (group) => [link("group", { ...report.source, group: group.id }, group.id), kindOf(group)], "id"],
    ["Score", (group) => count(group.score), "number"],
    ["Members", (group) => count(group.members.length), "number"],
    report.version && ["History", (group) => history(report.tracking[group.id]), "tight"],
    ["Timeline", (group) => sparkline(group.timeline, report), "tight"],
    ["Keywords", (group) => some(group.keywords, 4, keywordLink, " "), "wide"],
    ["Busiest rooms", (group) => some(group.rooms, 2), "half"],
    ["Verdict", (group) => group.id in report.verdicts && badge(report.verdicts[group.id].verdict), "tight"],
  ];
  const words = ({ id, pattern, keywords, rooms, members }) =>
    [id, pattern, report.tracking[id]?.status, report.verdicts[id]?.verdict].concat(keywords, rooms, members);
  const label = "Filter by keyword, room, member, history or verdict";
  return el("section", filtered(label, report.groups, words, (groups) => table(columns, groups, 100)));
}

const kindOf = (group) => el("small", group.pattern);

function history(track) {
  if (!track) return null;
  const [joined, left] = [track.joined.length, track.left.length];
  const change = [joined && `${count(joined)} joined`, left && `${count(left)} left`].filter(Boolean).join(", ");
  return [badge(track.status), el("small", change)];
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
