// The parts of a group's page that come from its members' saved messages.

import { get } from "./api.js";
import { action, el, fill, filtered, named, section, some, spelled, table } from "./dom.js";
import { count, counted, percent } from "./format.js";
import { conversationLink } from "./messages.js";
import { bar } from "./plots.js";
import { hasGaps, isPartial, keywordLink, memberLink, nicksOf } from "./report.js";

/** Whether a missing window or a netsplit touches the group. */
export function touches({ missing, silent, renamed }, report) {
  const own = missing.filter((window) => window.members);
  const carriers = silent.filter((each) => each.carries_members).map((each) => each.relay);
  const sentences = [
    missing.length
      ? `${counted(missing.length, "window")} missing, ${count(own.length)} of them in its members' lanes. `
      : !hasGaps(report) && "No window is missing. ",
    carriers.length > 0 && ["Relays that carry its members were silent for a time: ", some(carriers, 6), ". "],
    !carriers.length && (silent.length ? "No silent relay is known to carry its members. " : !report.made && "No relay was silent. "),
    renamed > 0 && `${counted(renamed, "member")} also spoke under other names, as after a netsplit.`,
  ];
  return el(`p.callout.${missing.length ? "bad" : carriers.length || renamed || isPartial(report) ? "warn" : "good"}`, sentences);
}

export function keywordRates(group, evidence) {
  if (!group.keywords.length) return el("p.note", "This group has no keywords of its own.");
  const rates = new Map(group.rates.map((rate) => [rate.keyword, rate]));
  const counts = new Map(evidence?.keywords.map((each) => [each.keyword, each]));
  const theirs = (word) => (evidence ? counts.get(word).messages / evidence.messages : rates.get(word)?.members);
  const share = (rate, kind) => rate >= 0 && [bar(rate, kind), percent(rate)];
  const columns = [
    ["Keyword", keywordLink],
    ["Members' messages", (keyword) => share(theirs(keyword), "strong"), "tight"],
    ["Everyone else's", (keyword) => share(rates.get(keyword)?.background, "faint") || el("span.note", { title: "This result does not measure it" }, "not measured"), "tight"],
    evidence && ["Messages", (keyword) => count(counts.get(keyword).messages), "number"],
    evidence && ["Members", (keyword) => count(counts.get(keyword).members), "number"],
  ];
  return table(columns, group.keywords, 8);
}

export const memberCell = (report, name) => [memberLink(name, report.to), el("small", some(nicksOf(report, name), 3))];

export function membersAndSamples(evidence, source, report, cover) {
  const [strong, weak] = [false, true].map((isWeakest) => evidence.samples.filter((each) => each.is_weakest === isWeakest));
  const samples = (messages, more = []) => samplesTable(messages, report.to, more);
  const holder = el("div", samples(strong));
  async function showSamplesOf({ name }) {
    const everyone = action("Show the whole group's", () => fill(holder, samples(strong)), "button.plain");
    const theirs = (await get("evidence", { ...source, member: name })).samples;
    fill(holder, el("p", "From ", named(name), " only. ", everyone), samples(theirs));
    holder.parentElement.scrollIntoView({ block: "start" });
  }
  const hasKeywords = evidence.keywords.length > 0;
  const hasTags = evidence.members.some((member) => member.shared_tags);
  const columns = [
    ["Member", (member) => memberCell(report, member.name)],
    ["Other names", (member) => some(member.other_names, 3)],
    ["Messages", (member) => count(member.messages), "number"],
    hasKeywords && ["With keywords", (member) => count(member.with_keywords), "number"],
    ["In bursts", (member) => count(member.in_bursts), "number"],
    hasKeywords && ["Keywords used", (member) => some(member.keywords, 5), "wide"],
    hasTags && ["Shared tags", (member) => some((member.shared_tags ?? []).map((number) => `tag ${number}`), 3)],
    ...cover.columns((member) => member.name),
    ["", (member) => action("Samples", () => showSamplesOf(member), "button.plain"), "tight"],
  ];
  const names = (member) => [member.name, ...member.other_names];
  const weakest = "These members have the least evidence, and this is the most telling message of each. Check that they belong.";
  const burst = `The strongest come first. A burst is ${count(evidence.bin_s)} s in which at least 3 members spoke, and twice as many as usual.`;
  return [
    section("Sample messages", holder),
    weak.length > 0 && section("The weakest members", el("p.note", weakest), samples(weak, cover.columns((each) => each.user, (name) => `Leave the weak member ${name} out`))),
    section(
      "Why each member is in it",
      el("p.note", burst, hasTags && " Members with the same tag number sent messages with the same tag, such as a picture's or a network's."),
      filtered("Find a member", evidence.members, names, (members) => table(columns, members, 25)),
    ),
  ];
}

function samplesTable(messages, end, moreColumns) {
  const shown = (each) => each.nick || each.name;
  const unknown = { title: "The record named no relay, or the node that took it in is down." };
  const columns = [
    ["Time (UTC)", (each) => conversationLink(each), "tight"],
    ["User", (each) => [memberLink(each.user, end), shown(each) !== each.user && el("small", "as ", named(shown(each)))]],
    ["Room", (each) => named(each.room)],
    ["Relays", (each) => (each.relays.length ? some(each.relays, 3) : el("span.note", unknown, "not known"))],
    ["Text", (each) => el("div.text", marked(each)), "wide"],
    ...moreColumns,
  ];
  return table(columns, messages, 10);
}

function marked({ text, marks }) {
  const [characters, cuts] = [[...text], [0, ...marks.flat()]];
  const pieces = cuts.map((from, n) => spelled(characters.slice(from, cuts[n + 1]).join("")));
  return el("bdi", pieces.map((piece, n) => (n % 2 ? el("mark", piece) : piece)));
}
