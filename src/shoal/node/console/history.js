// Retained versions, and look-ups across them.

import { get, lookUp } from "./api.js";
import { address, badge, choice, el, folded, form, later, link, named, notesOn, said, section, some, table, unspelled } from "./dom.js";
import { visit, withControls } from "./dom.js";
import { count, counted, span } from "./format.js";
import { mayInvestigate } from "./identity.js";
import { accountLink, searchLink } from "./messages.js";
import { keywordLink, outages, userLink } from "./report.js";
import { signed } from "./signing.js";
import { standingsUnder } from "./standing.js";
import { live } from "./status.js";

const KINDS = ["user", "keyword", "group"];

export function searchForm() {
  const kind = Object.assign(choice("kind", KINDS), { ariaLabel: "What to look up" });
  const text = el("input", { name: "text", type: "search", required: true, ariaLabel: "Name, keyword or id" });
  return form("Look up", [kind, text], (values) => {
    visit(address("lookup", { [values.kind]: unspelled(values.text.trim()) }));
  });
}

export async function lookUpPage(parameters) {
  const kind = KINDS.find((each) => parameters.has(each)) ?? "user";
  if (!parameters.get(kind)) throw new Error("Type a name, a keyword or a group's id to look up.");
  const [found, allowlist] = await Promise.all([lookUp({ [kind]: parameters.get(kind), at: parameters.get("at") }), get("allowlist")]);
  const text = found.read_as ?? parameters.get(kind);
  const people = new Set([kind === "user" && (found.exact_ids ? text : folded(text)), ...found.matches.map((match) => match.member)]);
  const listing = (words, entries) =>
    entries.filter((entry) => entry.users.some((user) => people.has(user)))
      .map((entry) => el("p.callout", words, said(entry.reason), signed(entry)));
  const groups = new Set([...found.matches, ...(found.campaigns ?? [])].map((match) => match.current_id)).size;
  return [
    el("h1", `${kind[0].toUpperCase()}${kind.slice(1)} `, named(text)),
    el("p.note", `${counted(groups, "group")} in the ${counted(found.searched, "retained version")} searched.`),
    notesOn(found),
    mayInvestigate() && kind === "user" && el("p", accountLink(text, parameters.get("at"), "Open the account")),
    mayInvestigate() && kind === "keyword" && el("p", searchLink({ q: text }, "Search all messages for it")),
    withControls(text) !== text && el("p.callout.warn", "A backslash was taken as typed. ", link("lookup", { [kind]: withControls(text) }, "Read it as a tab or a line break"), "."),
    found.people?.length > 0 && el("p", "This name is or was an alias or a nick of ", some(found.people, 5, userLink), "."),
    listing("On the allowlist: ", allowlist.entries),
    listing("Taken off the allowlist. ", allowlist.removed),
    kind === "user" && later(standingsUnder(text)),
    el("section", matchesTable(found)),
    campaigns(found),
    keptCases(found),
  ];
}

export const campaigns = ({ campaigns: matches = [] }) =>
  matches.length > 0 && section("In long results", matchesTable({ matches, unreadable: [], people: [] }));

function remarks({ superseded_by: version, missing, failure, interim }) {
  return [
    failure && [el("span.badge.bad", "failed"), " ", said(failure), " "],
    missing > 0 && el("span.badge.missing", `${counted(missing, "window")} missing`),
    interim && " interim",
    version && [" reissued as ", link("groups", { version }, `version ${version}`)],
  ];
}

export function keptCases({ cases, unreadable_cases: unread = [] }) {
  const source = ({ version, from, to, rooms }) => (version ? { version } : { from, to, room: rooms });
  const columns = [
    ["Case", (each) => link("group", { ...source(each), kept: true, group: each.group }, `Case of ${each.group}`), "id"],
    cases.some(({ made }) => made) && ["Made by", ({ made }) => made && named(made.by)],
    ["Range (UTC)", span, "tight"],
    ["Members", (each) => count(each.size), "number"],
    ["Messages", (each) => (each.messages === null ? (each.made ? "none kept" : "expired") : count(each.messages)), "number"],
    ["Keywords", (each) => some(each.keywords, 5, keywordLink, " "), "wide"],
  ];
  const unknown = unread.length > 0 && el("p.callout.bad", `Unknown: could not search ${counted(unread.length, "kept case")}.`);
  return [unknown, cases.length > 0 && section(cases.some(({ made }) => made) ? "Made, or kept with verdicts" : "Kept with verdicts", table(columns, cases))];
}

export function matchesTable({ matches, unreadable, people }, page) {
  const nothing = unreadable.length || !people ? "Unknown: not everything could be searched." : "In no group of a retained version.";
  const columns = [
    ["Version", ({ result: { version } }) => link("groups", { version }, String(version)), "number"],
    ["Range (UTC)", ({ result }) => [span(result), el("small", remarks(result))], "tight"],
    ["Group", ({ result: { version }, group, current_id: id }) => link("group", { version, group }, id), "id"],
    matches[0]?.member && ["As member", (match) => named(match.member)],
    ["History", (match) => match.status && badge(match.status)],
    ["Score", (match) => count(match.score), "number"],
    ["Members", (match) => count(match.size), "number"],
    ["Keywords", (match) => some(match.keywords, 5, keywordLink, " "), "wide"],
  ];
  return [
    unreadable.length > 0 && el("p.callout.bad", "Could not search versions ", some(unreadable.map(String), 10), "."),
    !people && el("p.callout.bad", "Could not read all aliases and nicks, so other names may be in groups."),
    matches.length ? table(columns, matches, page) : el("div.empty", el("p", nothing)),
  ];
}

const latestMark = ({ version }) => live("span.optional", (status) => [status.latest_version, status.long?.version].includes(version) && [badge("latest"), " "]);

export async function versionsPage(parameters) {
  const { versions, next, outages: down } = await get("results", { before: parameters.get("before"), long: parameters.get("long"), limit: 200 });
  const columns = [
    ["Result", ({ version }) => link("groups", { version }, `Version ${version}`), "tight"],
    ["Range (UTC)", span, "tight"],
    ["Remarks", (each) => [latestMark(each), remarks(each)], "wide"],
  ];
  return [
    el("h1", "Versions"),
    el("p.note", "A version never changes, and keeps its link. Late records make a new version of the same range."),
    el("p", link("versions", {}, "Periods"), " · ", link("versions", { long: true }, "Long results")),
    outages(down),
    el("section", versions.length ? table(columns, versions, versions.length) : el("div.empty", el("p", "None yet."))),
    next && el("p", link("versions", { before: next }, "Older versions")),
  ];
}
