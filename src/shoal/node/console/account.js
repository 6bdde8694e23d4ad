// What is known of one person.

import { badge, el, link, named, section, some, table } from "./dom.js";
import { count, duration, span } from "./format.js";
import { accountLink, ask, busiestTable, covered, messagesTable, roomLink, searchLink, timelinePlot } from "./messages.js";
import { keywordLink } from "./report.js";

export async function accountPage(parameters) {
  const found = await ask("account", Object.fromEntries(parameters));
  const { name: user, messages, others, unreadable } = found;
  const facts = [
    ["Names", some(found.names, 10)],
    found.nicks.length > 0 && ["Nicks", some(found.nicks, 10)],
    ["Messages", messages ? searchLink({ user }, count(messages)) : "None is retained."],
    messages > 0 && ["Seen (UTC)", span({ from: found.first_seen, to: found.last_seen })],
    messages > 1 && ["Pace", `${found.pace.toLocaleString("en-US")} an hour, over ${duration(Math.max(found.last_seen - found.first_seen, 60))}`],
  ];
  return [
    el("h1", "Account ", named(user)),
    covered(found),
    others.length > 0 && el("p.callout", "Others have gone by that name too: ", some(others, 5, (each) => accountLink(each)), "."),
    el("dl", facts.filter(Boolean).map(([term, value]) => [el("dt", term), el("dd", value)])),
    messages > 0 && timelinePlot(found.timeline, found, { user }),
    el(
      "div.columns",
      section(
        "Groups",
        unreadable.length > 0 && el("p.callout.bad", "Could not search versions ", some(unreadable.map(String), 10), "."),
        found.groups.length ? groupsTable(found.groups) : el("p.note", "In no group of a retained version."),
        el("p", link("lookup", { user }, "Every version, kept cases and the allowlist")),
      ),
      messages > 0 && section("Rooms", busiestTable("Room", found.rooms, messages, (room) => roomLink({ user }, room))),
    ),
    messages > 0 && section("Latest messages", messagesTable(found.recent)),
  ];
}

function groupsTable(groups) {
  const columns = [
    ["Group", ({ id, version }) => link("group", { version, group: id }, id), "id"],
    ["As a member (UTC)", (each) => span({ from: each.first_seen, to: each.last_seen })],
    ["Members", (each) => count(each.size), "number"],
    ["Verdict", (each) => each.verdict && badge(each.verdict)],
    ["Keywords", (each) => some(each.keywords, 4, keywordLink, " ")],
  ];
  return table(columns, groups, 5);
}
