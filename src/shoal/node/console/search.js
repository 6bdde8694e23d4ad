// Search of all sealed messages, and the conversation around one.

import { address, el, field, form, link, named, problem, section, some, spelledName, unspelled, visit, table } from "./dom.js";
import { counted, iso, typedTime } from "./format.js";
import { makeFromSearch } from "./make.js";
import { accountLink, ask, askedIn, busiestTable, conversationLink, covered, messagesTable } from "./messages.js";
import { NO_ROOM, roomLink, roomName, speaker, textOf, timelinePlot } from "./messages.js";

const HINT = 'A message must have every word, however it is disguised, and every link and site. Put a "phrase" in quotes.';

export async function searchPage(parameters) {
  const { before, all, ...asked } = askedIn(parameters);
  const refused = (error) => ([400, 409, 410].includes(error.status) ? problem(error) : Promise.reject(error));
  const answer = parameters.size > 0 && (await ask("search", { ...asked, before }).then((found) => results(found, asked, before), refused));
  return [el("h1", "Search"), el("p.note", HINT), el("div.searching.undrafted", searchFields(asked)), answer];
}

function searchFields(asked) {
  const isInNoRoom = String(asked.room) === "";
  const name = (key) => el("input", { name: key, value: key === "room" && isInNoRoom ? NO_ROOM : spelledName(asked[key] ?? "") });
  const time = (key) => el("input", { name: key, type: "datetime-local", step: 1, value: asked[key] < 1e11 ? iso(asked[key]) : "" });
  const fields = [
    field("Words, links or sites", el("input", { name: "q", type: "search", value: asked.q ?? "" })),
    field("User", name("user")),
    field("Room", name("room")),
    field("Tag", name("tag")),
    field("From (UTC)", time("from")),
    field("To (UTC)", time("to")),
  ];
  return form("Search", fields, ({ q, user, room, tag, from, to }) => {
    const [start, end] = [from, to].map((text) => text && typedTime(text));
    const given = { q: q.trim(), user: unspelled(user.trim()), room: isInNoRoom && room === NO_ROOM ? asked.room : unspelled(room.trim()), tag: unspelled(tag.trim()), from: start, to: end };
    visit(address("search", { ...given, at: given.user === asked.user && asked.at, all: !Object.values(given).some(Boolean) }));
  });
}

function results(found, asked, before) {
  const { total, first, users } = found;
  const account = (name) => accountLink(name, found.to);
  const heading = el("h2", { role: "status" }, counted(total, "message"), users.length > 0 && [" by ", some(users, 5, account)]);
  const ofHolder = (user) => link("search", { ...asked, user, at: found.to }, named(user));
  const holders = Object.keys(found.other_holders);
  const others = holders.length > 0 && el("p", "Search instead for the messages of ", some(holders, 5, ofHolder), ".");
  if (!first) return [heading, covered(found), others];
  return [
    el("div.title", heading, makeFromSearch(asked)),
    el("p", "First seen at ", conversationLink(first), ", from ", account(first.user), " in ", roomName(first.room), "."),
    covered(found),
    others,
    timelinePlot(found.timeline, found, asked),
    el(
      "div.columns.even",
      section("Busiest people", busiestTable("User", found.people, total, account)),
      section("Busiest rooms", busiestTable("Room", found.rooms, total, (room) => roomLink(asked, room))),
    ),
    found.busiest_capped && el("p.note", "There are too many people or rooms to add up in full, so these counts may be too low. The total is exact."),
    section("Messages", messagesTable(found.messages, found.to)),
    el("p.pager", before && link("search", { ...asked, all: true }, "Newest"), found.next && link("search", { ...asked, before: found.next }, "Older")),
  ];
}

export async function conversationPage(parameters) {
  const found = await ask("conversation", askedIn(parameters));
  const { room, messages, anchor } = found;
  const columns = [["Time (UTC)", (each) => conversationLink(each), "tight"], ["User", (each) => speaker(each, found.coverage.read_through), "tight"], ["Text", textOf]];
  const lines = el("div.lines", table(columns, messages, messages.length));
  const row = anchor !== null && Object.assign(lines.querySelectorAll("tbody tr")[anchor], { ariaCurrent: "true" });
  // A page that has been seen before goes back to where it was.
  if (row) setTimeout(() => scrollY || row.scrollIntoView({ block: "center" }));
  return [
    el("div.title.at-top", el("h1", "Conversation in ", roomName(room)), roomLink({}, room, "Search this room")),
    covered(found),
    !row && parameters.has("id") && el("p.callout.warn", "That message is not here. It may have been erased."),
    messages.length
      ? [el("p", conversationLink(messages[0], "Earlier")), lines, el("p", conversationLink(messages.at(-1), "Later"))]
      : el("div.empty", el("p", "Nothing was said here in that time.")),
  ];
}
