// Retained versions, and look-ups across them.

import { get, lookUp } from "./api.js";
import { address, badge, el, form, link, said, some, table } from "./dom.js";
import { count, counted, span } from "./format.js";
import { keywordLink } from "./report.js";

const KINDS = ["user", "keyword", "group"];

export function searchForm() {
  const kind = el("select", { name: "kind", ariaLabel: "What to look up" }, KINDS.map((each) => el("option", each)));
  const text = el("input", { name: "text", type: "search", required: true, ariaLabel: "Name, keyword or id" });
  return form("Look up", [kind, text], (values) => {
    location.hash = address("lookup", { [values.kind]: values.text.trim() });
  });
}

export async function lookUpPage(parameters) {
  const kind = KINDS.find((each) => parameters.has(each)) ?? "user";
  const text = parameters.get(kind) ?? "";
  const [found, allowlist] = await Promise.all([lookUp({ [kind]: text }), get("allowlist")]);
  const people = new Set(found.matches.map((match) => match.member));
  const allowed = allowlist.entries.filter((entry) => entry.users.some((user) => people.has(user)));
  const groups = new Set(found.matches.map((match) => match.group)).size;
  return [
    el("h1", `${kind[0].toUpperCase()}${kind.slice(1)} `, said(text)),
    el("p.note", `${counted(groups, "group")} in the ${counted(found.searched, "retained version")} searched.`),
    allowed.map((entry) => el("p.callout", "On the allowlist: ", said(entry.reason))),
    el("section", matchesTable(found)),
  ];
}

function remarks({ superseded_by: version, missing }) {
  return [
    missing > 0 && el("span.badge.missing", `${counted(missing, "window")} missing`),
    version && [" reissued as ", link("groups", { version }, `version ${version}`)],
  ];
}

export function matchesTable({ matches, unreadable }, page) {
  const columns = [
    ["Version", ({ result: { version } }) => link("groups", { version }, String(version)), "number"],
    ["Range (UTC)", ({ result }) => [span(result), el("small", remarks(result))], "tight"],
    ["Group", ({ result: { version }, group }) => link("group", { version, group }, group), "id"],
    matches[0]?.member && ["As member", (match) => said(match.member)],
    ["History", (match) => match.status && badge(match.status)],
    ["Score", (match) => count(match.score), "number"],
    ["Members", (match) => count(match.size), "number"],
    ["Keywords", (match) => some(match.keywords, 5, keywordLink, " "), "wide"],
  ];
  return [
    unreadable.length > 0 && el("p.callout.bad", "Could not search versions ", some(unreadable.map(String), 10), "."),
    matches.length ? table(columns, matches, page) : el("div.empty", el("p", "In no group.")),
  ];
}

export async function versionsPage(parameters) {
  const { versions, next } = await get("results", { before: parameters.get("before"), limit: 200 });
  const columns = [
    ["Result", ({ version }) => link("groups", { version }, `Version ${version}`), "tight"],
    ["Range (UTC)", span, "tight"],
    ["Remarks", remarks, "wide"],
  ];
  return [
    el("h1", "Versions"),
    el("p.note", "A version never changes, and keeps its link. Late records make a new version of the same range."),
    el("section", versions.length ? table(columns, versions, versions.length) : el("div.empty", el("p", "None yet."))),
    next && el("p", link("versions", { before: next }, "Older versions")),
  ];
}
