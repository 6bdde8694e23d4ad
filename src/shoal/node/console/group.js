// One group: its evidence, its past, and the analyst's decision.

import { get, getReport, lookUp } from "./api.js";
import { covering } from "./cover.js";
import { allowForm } from "./decisions.js";
import { address, badge, el, fill, joined, later, link, place, said, section, some, table } from "./dom.js";
import { draftOn } from "./drafts.js";
import { keywordRates, memberCell, membersAndSamples, touches } from "./evidence.js";
import { count, counted, moment, percent, span } from "./format.js";
import { hiddenByAllowlist, inPublished } from "./groups.js";
import { campaigns, keptCases, matchesTable } from "./history.js";
import { madeLine } from "./make.js";
import { membersPlot } from "./plots.js";
import { placeInQueue } from "./related.js";
import { exports, filterOf, isPartial, keywordLink, memberLink, readReport, successorOf, titleOf, wholeness } from "./report.js";
import { ruleOn } from "./rules.js";
import { PATTERNS, terms } from "./terms.js";
import { goOnTo, verdictPanel } from "./verdicts.js";

const KEPT = "This is the case that was kept when the group was given a verdict.";
const LAST_SEEN = "This is the group as it was last seen. That result and its messages have expired.";

export async function groupPage(parameters, view) {
  const id = parameters.get("group") || "none";
  const report = await readReport(parameters, view, { group: id }).catch((error) => followDraft(id, parameters, error));
  const [group] = report.groups;
  const list = report.made ? link("queue", {}, "Queue") : link("groups", { ...report.source, kept: null, last_seen: null, ...filterOf(parameters) }, titleOf(report));
  const rooms = report.rooms && [" · only in ", some(Object.keys(report.rooms), 5)];
  const back = el("p.note", list, ` · ${span(report)} UTC`, rooms);
  if (!group) return [back, el("h1", id), hiddenByAllowlist(report)];

  const source = { ...report.source, group: id };
  const [stored, past] = [get("evidence", source), lookUp({ group: id })];
  const evidence = stored.then((each) => ofEveryMember(each, report));
  const whenRead = (draw, without = () => null) => later(evidence.then(draw, without));
  const [track, published] = [report.tracking[id], report.published?.[group.id] ?? []];
  const facts = [counted(group.members.length, "member"), !report.made && `score ${count(group.score)}`, group.pattern];
  const allow = el("details", el("summary", "Allowlist every member"), allowForm(showAllowed, group.members));
  /** A name that has changed hands since this range means somebody else now, so its member stays. */
  async function showAllowed({ notes = {} }) {
    const left = Object.keys(notes).length ? await get("report", source).then(({ groups }) => groups, () => []) : [];
    const shown = left.flatMap(({ members }) => members).filter((name) => Object.hasOwn(notes, name));
    if (shown.length) throw new Error(`The names were added, but ${counted(shown.length, "member")} stayed. "${shown[0]}" ${notes[shown[0]]}.`);
    await view.reload();
  }
  const lapse = el("div");
  const drawLapse = ({ outdated }) => fill(lapse, outdated?.[group.id] && saysSomethingElse(outdated[group.id]));
  const [cover, here] = [covering(group, report.covers[group.id], report), location.hash];
  let onScreen = report;
  /** The page's own ruling changes what it shows, and so what it exports. It is true if the page has been read again. */
  async function onChange() {
    const now = await getReport(source);
    if (here !== location.hash) return;
    if (JSON.stringify(now.groups[0]?.members) !== JSON.stringify(group.members)) return view.reload();
    drawLapse((onScreen = now));
    cover.show(now.covers[group.id]);
  }
  drawLapse(report);
  // Expired messages are read from the kept case, and the allowlist may have changed since it was kept.
  const showKept = () => location.replace(address("group", { ...source, ...filterOf(parameters), kept: true }));
  if (!parameters.has("kept")) stored.then((each) => isOfAnotherCase(each, report, source)).then((isSo) => isSo && here === location.hash && showKept(), () => {});
  return [
    back,
    el("div.title", el("h1", id), track && badge(track.status), exports(source, () => onScreen)),
    el("p", joined([...facts, group.rooms.length > 0 && el("span", "busiest in ", some(group.rooms, 6))], " · ")),
    report.made && madeLine(report.made),
    published.length > 0 && el("p.callout.warn", "Some of its members are in published groups: ", inPublished(published), "."),
    group.pattern === "conversation" ? !published.length && el("p.callout", PATTERNS.conversation) : el("p", PATTERNS[group.pattern]),
    parameters.has("kept") && !report.made && el("p.callout", parameters.has("last_seen") && !report.messages ? LAST_SEEN : KEPT),
    isPartial(report) && wholeness(report),
    parameters.has("was") && succession(parameters.get("was"), id),
    report.added_links?.[group.id] && el("p.callout.bad", "It has escaped a benign rule, since several members added ", some(report.added_links[group.id], 8, keywordLink, " "), "."),
    lapse,
    cover.warning(),
    whyReported(group),
    changes(track, report),
    terms(),
    later(evidence.then((found) => overview(found, report))),
    el(
      "div.columns",
      section("Keywords", whenRead((found) => keywordRates(group, found), () => keywordRates(group))),
      el("div", section("Decide", verdictPanel(group, report.source, cover, group.id in report.outdated, onChange), !report.made && ruleOn(group, report), allow), later(placeInQueue(id))),
    ),
    whenRead((found) => membersAndSamples(found, source, report, cover), () => plainMembers(group, report, cover)),
    hiddenByAllowlist(report),
    !report.made && section("In retained versions", later(past.then((found) => matchesTable(found, 10)))),
    later(past.then(campaigns)),
    later(past.then(keptCases)),
  ];
}

/** A draft knows the members of a query's group, so it is not lost with the group's id. */
async function followDraft(id, parameters, error) {
  const members = error.status === 404 && parameters.has("from") && draftOn(id)?.members?.value;
  const source = Object.fromEntries(["from", "to", "room", "allow_missing"].map((name) => [name, parameters.getAll(name)]));
  const successor = members && (await successorOf(source, JSON.parse(members)));
  if (successor && place()[1].get("group") === id) goOnTo(successor);
  throw error;
}

function succession(was, id) {
  const unsaved = draftOn(id) && " Your verdict has not been saved, and is in the form below.";
  return el("p.callout.warn", "Late records have changed the group ", said(was), ", and this is what it has become.", unsaved);
}

function saysSomethingElse({ reason, basis }) {
  const then = basis.keywords.length ? ["it said ", some(basis.keywords, 8)] : "it had no keywords";
  const title = el("strong", "This group now says something else or has doubled, and needs a new verdict. ");
  return el("p.callout.bad", title, "It was ruled benign (", said(reason), ") when ", then, basis.size ? `, with ${basis.size} members.` : ".");
}

/** Whether the evidence is from a kept case of the same range, which has other members than the report. */
async function isOfAnotherCase(evidence, report, source) {
  const members = new Set(report.groups[0].members);
  const areOthers = (names) => names.length !== members.size || names.some((name) => !members.has(name));
  if (evidence.to !== report.to || !areOthers(evidence.members.map(({ name }) => name))) return false;
  const kept = await getReport({ ...source, kept: true });
  return kept.to === report.to && areOthers(kept.groups[0].members);
}

/** A member whose messages have all expired keeps a row, since a verdict would cover them. */
function ofEveryMember(evidence, { groups: [group], to }) {
  if (evidence.to !== to) throw new Error("The messages of this result have expired. A case that was kept from another is listed below.");
  const heard = new Set(evidence.members.map(({ name }) => name));
  const nothing = { other_names: [], messages: 0, with_keywords: 0, in_bursts: 0, keywords: [], keyword_bins: [], other_bins: [] };
  return { ...evidence, members: [...evidence.members, ...group.members.filter((name) => !heard.has(name)).map((name) => ({ ...nothing, name }))] };
}

const overview = (found, report) => [expiredPart(found, report), touches(found, report), section("Members against time", totals(found), membersPlot(found))];

function whyReported({ reasons = [], probability }) {
  const odds = probability > 0 && `, with a likelihood of ${probability > 0.99 ? "over 99%" : percent(probability)}`;
  return reasons.length > 0 && [el("p", "It is reported", odds, ":"), el("ul", reasons.map((each) => el("li", said(each))))];
}

function expiredPart({ from }, report) {
  if (from <= report.from) return null;
  return el("p.callout.bad", `The messages before ${moment(from)} have expired, so the evidence below is only from the rest of the range. It may lack what the group was reported for.`);
}

function totals({ messages, keywords, with_keywords: marked }) {
  const share = keywords.length ? `, ${count(marked)} with the group's keywords` : "";
  return el("p.note", `The members wrote ${counted(messages, "message")}${share}.`);
}

function changes(track, report) {
  if (!track || track.status === "new") return null;
  const { compared_with: version, joined: came, left } = track;
  const names = (who, verb, at) => who.length > 0 && [` ${count(who.length)} ${verb}: `, some(who, 8, (name) => memberLink(name, at)), "."];
  const earlier = version ? link("groups", { version }, `version ${version}`) : track.status === "returning" && "its verdict";
  const since = earlier && [" Since ", earlier];
  const isSame = !came.length && !left.length;
  const change = isSame ? " nobody joined or left." : [":", names(came, "joined", report.to), names(left, "left", track.left_at ?? report.from)];
  return el("p", `First seen in the range ending ${moment(track.first_seen)}.`, since && [since, change]);
}

/** When the messages cannot be read, the result still has the names. */
function plainMembers(group, report, cover) {
  const others = new Map(Object.entries(report.other_names));
  const columns = [["Member", (name) => memberCell(report, name)], ["Other names", (name) => some(others.get(name) ?? [], 5)]];
  return section("Members", table([...columns, ...cover.columns((name) => name)], group.members));
}
