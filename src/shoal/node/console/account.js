// What is known of one person.

import { send } from "./api.js";
import { action, address, badge, el, fill, form, link, named, said, section, some, table, visit } from "./dom.js";
import { count, duration, span } from "./format.js";
import { accountLink, ask, busiestTable, covered, messagesTable, roomLink, searchLink, timelinePlot } from "./messages.js";
import { termFields, termsOf } from "./orders.js";
import { groupLink } from "./outcome.js";
import { keywordLink } from "./report.js";
import { standingPart } from "./standing.js";

export async function accountPage(parameters) {
  const here = location.hash;
  const asked = Object.fromEntries(parameters);
  const found = await ask("account", asked);
  const { name: user, to: at, messages, others, unreadable } = found;
  const person = { user, at }; // the name may pass to somebody else while the page is open
  if (here === location.hash) history.replaceState(history.state, "", address("account", { ...asked, name: user, at }));
  const groups = el("div", groupsTable(found));
  const facts = [
    ["Names", some(found.names, 10)],
    found.nicks.length > 0 && ["Nicks", some(found.nicks, 10)],
    ["Messages", messages ? searchLink(person, count(messages)) : "None is retained."],
    messages > 0 && ["Seen (UTC)", span({ from: found.first_seen, to: found.last_seen })],
    messages > 1 && ["Pace", `${found.pace.toLocaleString("en-US")} an hour, over ${duration(Math.max(found.last_seen - found.first_seen, 60))}`],
  ];
  return [
    el("h1", "Account ", named(user)),
    covered(found),
    others.length > 0 && el("p.callout", "Others have gone by that name too: ", some(others, 5, (each) => accountLink(each, at)), "."),
    el("dl", facts.filter(Boolean).map(([term, value]) => [el("dt", term), el("dd", value)])),
    standingPart(found.standing, () => ask("account", { ...asked, name: user, at }).then((now) => fill(groups, groupsTable(now)))),
    watchForm(person),
    messages > 0 && timelinePlot(found.timeline, found, person),
    el(
      "div.columns",
      section(
        "Groups",
        unreadable.length > 0 && el("p.callout.bad", "Could not search versions ", some(unreadable.map(String), 10), "."),
        groups,
        found.made_groups?.length > 0 && el("p", "In groups that analysts have made: ", some(found.made_groups, 5, (group) => link("group", { group }, group)), "."),
        el("p", link("lookup", person, "Every version, kept cases and the allowlist")),
      ),
      messages > 0 && section("Rooms", busiestTable("Room", found.rooms, messages, (room) => roomLink(person, room))),
    ),
    messages > 0 && section("Who posted the same", leadsOf({ ...asked, name: user, at })),
    messages > 0 && section("Latest messages", messagesTable(found.recent, at)),
  ];
}

function watchForm(person) {
  const add = (values) => send("POST", "watches", { ...person, ...termsOf(values) }).then(({ id }) => visit(address("watches", { watch: id })));
  return el("details.narrow", el("summary", "Watch this account"), form("Add the watch", termFields(), add));
}

/** They take a dozen searches, so they wait to be asked for. */
function leadsOf(asked) {
  async function find() {
    const { leads, to } = await ask("account/leads", asked);
    const columns = [
      ["Same", ({ kind }) => kind, "tight"],
      ["Search for it", ({ q, tag }) => searchLink({ q, tag }, said(tag ?? q)), "most"],
      ["Others", ({ others, is_capped: isCapped }) => `${count(others)}${isCapped ? "+" : ""}`, "number"],
      ["Busiest", ({ people }) => some(people, 3, (name) => accountLink(name, to))],
    ];
    fill(holder, leads.length ? table(columns, leads) : el("p.note", "Nobody else has posted the commonest links, texts or tags of their newest messages."));
  }
  const holder = el("div", action("Find others with the same link, text or tag", find));
  return holder;
}

/** A verdict may cover the person under another id, such as that of a query's group. */
function groupsTable({ groups, standing }) {
  if (!groups.length) return el("p.note", "In no group of a retained version.");
  const ids = new Set(groups.map(({ id }) => id));
  const elsewhere = standing.flatMap(({ verdicts }) => verdicts).filter(({ group }) => !ids.has(group));
  const underOtherIds = () => some(elsewhere, 2, ({ group, ruling }) => el("div", badge(ruling.verdict), el("small", "as one of ", groupLink(group))), "");
  const columns = [
    ["Group", ({ id, version }) => link("group", { version, group: id }, id), "id"],
    ["As a member (UTC)", (each) => span({ from: each.first_seen, to: each.last_seen })],
    ["Members", (each) => count(each.size), "number"],
    ["Verdict", (each) => (each.verdict ? badge(each.verdict) : underOtherIds())],
    ["Keywords", (each) => some(each.keywords, 4, keywordLink, " ")],
  ];
  return table(columns, groups, 5);
}
