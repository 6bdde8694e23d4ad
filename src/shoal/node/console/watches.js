// Watches on words, links, sites, tags and accounts, and the messages that have matched.

import { get, send } from "./api.js";
import { address, askingAction, el, field, form, link, named, said, section, some, table, unspelled, visit } from "./dom.js";
import { count, counted, moment, span } from "./format.js";
import { conversationLink } from "./messages.js";
import { ending, origin, termFields, termsOf } from "./orders.js";
import { userLink } from "./report.js";

export async function watchesPage(parameters) {
  if (parameters.has("watch")) return onePage(await get(`watches/${encodeURIComponent(parameters.get("watch"))}`));
  const { watches, unsearched, given_up: givenUp } = await get("watches");
  const columns = [
    ["Watch", ({ id }) => link("watches", { watch: id }, id), "id"],
    ["For", ({ text, tag, user }) => [user && el("div", "the account ", named(user)), said(text), tag && el("small", "the tag ", said(tag))], "half"],
    ["Messages", ({ total }) => count(total), "number"],
    ["Last match", ({ last_matched: last }) => last && moment(last), "tight"],
    ["Reason", ({ reason, by }) => [said(reason), el("small", "by ", said(by))]],
    ["Term", ending, "tight"],
  ];
  const fields = [field("A word, a link or a site", el("textarea", { name: "text", rows: 1 })), field("A tag (optional)", el("input", { name: "tag" })), field("An account (optional)", el("input", { name: "user" })), termFields()];
  async function add(values) {
    const { id } = await send("POST", "watches", { text: values.text.trim() || undefined, tag: values.tag.trim() || undefined, user: unspelled(values.user.trim()) || undefined, ...termsOf(values) });
    visit(address("watches", { watch: id }));
  }
  return [
    el("h1", "Watches"),
    el("p.note", "Every message is searched for these once its window is sealed. It must have all of a watch's words, in any order, and quotes make no phrase here. To watch a group, give it the verdict watch."),
    unsearched + givenUp > 0 && el("p.callout.warn", `${counted(unsearched, "window")} cannot be searched yet, and ${count(givenUp)} never could be.`),
    watches.length ? table(columns, watches.reverse()) : el("p", "There is no watch."),
    section("Add a watch", el("div.narrow", form("Add the watch", fields, add))),
  ];
}

function onePage(watch) {
  const work = () => send("DELETE", `watches/${watch.id}`).then(() => visit(address("watches")));
  const remove = askingAction(() => "Remove", () => "Its matches will be forgotten too. Remove it?", work);
  const columns = [
    ["Time", (each) => conversationLink(each), "tight"],
    ["Room", ({ room }) => named(room), "tight"],
    ["User", ({ user, name, nick }) => [userLink(user), [...new Set([name, nick])].map((each) => each && el("small", named(each)))], "tight"],
    ["Text", ({ text }) => el("div.text", said(text))],
  ];
  const shown = ({ messages, total }) => messages.length < total && el("p.note", `These are ${count(messages.length)} of them.`);
  const found = (match) => section(`${counted(match.total, "message")} saved from ${span(match)}`, shown(match), table(columns, match.messages));
  return [
    el("div.title", el("h1", `Watch ${watch.id}`), remove),
    origin(watch),
    watch.tag && el("p", "It matches only the messages that have the tag ", el("span.chip", said(watch.tag)), "."),
    watch.user && el("p", "It matches the messages of ", userLink(watch.user), ", under whatever name they take. Their names now: ", some(watch.names.filter(({ to }) => to === null).map(({ name }) => name), 10), "."),
    !watch.keywords.length && !watch.tag && !watch.user && el("p", "It was for the name of a person who has been erased."),
    watch.keywords.length > 0 && el("p", "It matches the messages that have ", some(watch.keywords, 20, (word) => el("span.chip", said(word)), " and "), "."),
    watch.unreadable > 0 && el("p.callout.warn", `The matches of ${counted(watch.unreadable, "window")} cannot be read just now.`),
    watch.matches.length ? watch.matches.map(found) : !watch.unreadable && el("div.empty", el("p", "No retained message has matched.")),
  ];
}
