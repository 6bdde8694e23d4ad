// What the pages that show anybody's messages share.

import { get } from "./api.js";
import { el, evenEmpty, link, named, notesOn, place, said, table } from "./dom.js";
import { count, counted, duration, moment, span, sum } from "./format.js";
import { mayInvestigate } from "./identity.js";
import { bar } from "./plots.js";
import { outages } from "./report.js";

/** One who has chosen to do without missing windows goes on so. */
const asBefore = () => ({ allow_missing: place()[1].get("allow_missing") });

/** A name from a range that ended `at` some time means whoever had it then. */
export const accountLink = (name, at, label = named(name)) => link("account", { name, at, ...asBefore() }, label);

export const NO_ROOM = "(no room)";

export const roomName = (room) => (room ? named(room) : el("span.note", NO_ROOM));

export const askedIn = (parameters) => ({ ...Object.fromEntries(parameters), room: evenEmpty(parameters.get("room")) });

export const searchLink = (parameters, label) => link("search", { ...parameters, ...asBefore() }, label);

export const roomLink = (parameters, room, label = roomName(room)) => searchLink({ ...parameters, room: evenEmpty(room) }, label);

/** A message's time, which opens the conversation around it for those who may read that. */
export function conversationLink({ room, ts, id }, label = moment(ts)) {
  if (!mayInvestigate()) return label;
  return Object.assign(link("conversation", { room: evenEmpty(room), ts, id, ...asBefore() }, label), { title: "Open the conversation" });
}

/** If the range is not all there, the refusal offers the part that is. */
export function ask(page, parameters) {
  return get(page, parameters).catch((error) => {
    const without = error.status === 409 && /missing/.test(error.message) && link(page.split("/")[0], { ...parameters, allow_missing: true }, "Answer without them");
    throw Object.assign(error, { remedy: without || (page === "search" && searchablePart(error.message, parameters)) });
  });
}

/** An end that is left out reaches as far as can be searched. */
function searchablePart(refusal, { from, to, before, ...rest }) {
  const [last, first] = [/end the range by (\S+Z)/, /from before (\S+Z)/].map((limit) => Date.parse(refusal.match(limit)?.[1]) / 1000);
  if (last) return link("search", { ...rest, from: from < last && from, all: true }, `Search up to ${moment(last)}`);
  return first > 0 && link("search", { ...rest, to: to > first && to, all: true }, `Search from ${moment(first)}`);
}

export function speaker({ user, name, nick }, at) {
  const others = new Set([name, nick].filter((each) => each && each !== user));
  return [accountLink(user, at), [...others].map((each) => el("small", "as ", named(each)))];
}

/** With its facts. Each tag searches for itself. */
export function textOf({ text, tags = [], created, via }) {
  const facts = [...tags.map((tag) => searchLink({ tag }, named(tag))), via && ["via ", named(via)], created && `account made ${moment(created)}`];
  return [el("div.text", said(text)), facts.filter(Boolean).map((each) => el("small", each))];
}

export function messagesTable(messages, end) {
  const columns = [
    ["Time (UTC)", (each) => conversationLink(each), "tight"],
    ["Room", ({ room }) => roomName(room)],
    ["User", (each) => speaker(each, end)],
    ["Text", textOf, "most"],
  ];
  return table(columns, messages, messages.length);
}

/** JSON's order is not kept for names that are numbers. */
export function busiestTable(heading, counts, total, show) {
  const rows = Object.entries(counts).sort(([, a], [, b]) => b - a);
  const columns = [
    [heading, ([name]) => show(name)],
    ["Messages", ([, messages]) => [bar(messages / rows[0][1], "strong"), count(messages)], "tight"],
  ];
  const rest = total - sum(Object.values(counts));
  return [table(columns, rows, 5), rest > 0 && el("p.note", `These are the ${rows.length} busiest. The others have ${counted(rest, "message")}.`)];
}

/** Each bar searches its own time. */
export function timelinePlot({ start, bin_s: binS, counts }, range, parameters) {
  const most = Math.max(...counts);
  const bars = counts.map((messages, bin) => {
    const times = { from: Math.max(start + bin * binS, range.from), to: Math.min(start + (bin + 1) * binS, range.to) };
    const [filled, title] = [el("i.strong"), `${span(times)}: ${counted(messages, "message")}`];
    filled.style.height = `${(100 * messages) / most}%`;
    return messages ? Object.assign(searchLink({ ...parameters, ...times }, filled), { title, tabIndex: -1 }) : el("div");
  });
  const ticks = [moment(start), `up to ${count(most)} in ${duration(binS)}`, moment(start + counts.length * binS)];
  return el("figure.days.timeline", el("div.stacks", bars), el("div.ticks", ticks.map((tick) => el("span", tick))));
}

export function covered(found) {
  const { short, windows, aliases_unread: areUnread, outages: down, clocks_capped: clocksCapped } = found.coverage;
  return [
    notesOn(found),
    el("p.note", `This covers ${counted(sum(short.runs.map((run) => run.sealed)), "sealed window")}, for the time from ${span(found)} UTC.`),
    windows.length > 0 && el("p.callout.bad", `It leaves out ${counted(windows.length, "missing window")}.`),
    areUnread && el("p.callout.bad", "Some aliases cannot be read, so people may be shown under the names that they spoke under."),
    clocksCapped && el("p.note", "Some relays' clocks are not fully measured, so a message may count twice or have a wrong time."),
    outages(down),
  ];
}
