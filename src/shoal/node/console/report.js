// What the pages of one result share: where it comes from, how fresh and whole it is, and its exports.

import { download, getReport } from "./api.js";
import { digest } from "./digests.js";
import { action, address, el, joined, link, named, place, said, some, visit } from "./dom.js";
import { clock, count, counted, duration, span, sum } from "./format.js";
import { live } from "./status.js";

const FILTERS = ["in_room", "keyword", "user", "status", "verdict", "min_size", "min_growth", "sort"];

export const filterOf = (parameters) => Object.fromEntries(FILTERS.map((name) => [name, parameters.get(name)]));

/** The report that the address names, with the `source` that names it for good. Null before the first result. */
export async function readReport(parameters, view, more = {}) {
  const names = ["version", "long", "from", "to", "room", "allow_missing", "kept", "last_seen"];
  const asked = Object.fromEntries(names.map((name) => [name, parameters.getAll(name)]));
  const isLatest = !parameters.has("version") && !parameters.has("from");
  try {
    const report = await getReport({ ...asked, ...more });
    const source = report.version || report.made ? { version: report.version, kept: parameters.get("kept") } : asked;
    view.version = report.version;
    return { ...report, source };
  } catch (error) {
    if (error.status === 404 && isLatest && !more.group) return null;
    throw error;
  }
}

/** A query's group may get another id when late records change it. This is the one that has most of these digests' members now. */
export async function successorOf(source, members) {
  const [{ groups }, known] = [await getReport(source), new Set(members)];
  return groups.find((each) => 2 * each.members.filter((name) => known.has(digest(name))).length > known.size)?.id;
}

export const titleOf = (report) => (report.version ? `${report.long ? "Long result" : "Version"} ${report.version}` : "Query");

export const missingWindows = ({ coverage }) =>
  [...coverage.windows, ...coverage.open_windows].filter((window) => window.state === "missing");

export function silentRelays({ coverage: { relays, short } }) {
  if (short) return Object.keys(short.relays).filter((relay) => short.relays[relay].length > 0).sort();
  return [...new Set(relays.flatMap((slot) => slot.silent))].sort();
}

/** How many windows the short form of coverage has in this state, beyond those that it lists. */
const inRuns = ({ coverage }, state) => sum(coverage.short?.runs.map((run) => run[state]) ?? []);

export function nextRefresh({ now, next_refresh: next }) {
  return `next refresh at ${clock(next)}, ${next > now ? `in ${duration(next - now)}` : "under way"}`;
}

export function nextLong({ now, long }) {
  if (!long?.next) return "long results are turned off";
  return `next long result at ${clock(long.next)}, ${long.next > now ? `in ${duration(long.next - now)}` : "under way"}`;
}

/** `onScreen` gives the report that the page shows now, for its exports. */
export function heading(report, title, onScreen = () => report) {
  const rooms = report.source.room?.length > 0 && ["in ", some(report.rooms ? Object.keys(report.rooms) : report.source.room, 5)];
  const age = live("span", (status, failure) =>
    failure ? " · age unknown" : ` · ended ${duration(status.now - report.to)} ago · ${(report.long ? nextLong : nextRefresh)(status)}`);
  const totals = `${counted(report.messages, "message")} from ${counted(report.users, "user")}`;
  return [
    el("div.title", el("h1", title), exports(report.source, onScreen)),
    el("p.note", joined([`${span(report)} UTC`, rooms && el("span", rooms), totals], " · "), age),
    emptyRooms(report),
  ];
}

function emptyRooms({ rooms = {} }) {
  const empty = Object.keys(rooms).filter((room) => !rooms[room]);
  return empty.length ? el("p.callout.warn", el("strong", "No such room in this range: "), some(empty, 9), ".") : null;
}

/** For an export that failed. */
export function offerAsNow(error) {
  const remedy = error.status === 412 && action("Show them as they are now", () => visit(location.hash), "button.plain");
  throw Object.assign(error, { remedy });
}

/** An export is of what the page shows, or is refused. A case file records the filter that led to it. */
export function exports(source, onScreen) {
  async function save(path, more) {
    const { fingerprint, filter } = await onScreen();
    await download(path, { ...source, ...filter?.by, ...more, fingerprint }).catch(offerAsNow);
  }
  const buttons = ["JSON", "CSV", "GraphML"].map((name) => action(name, () => save("report", { format: name.toLowerCase() })));
  const whole = source.group && action("Case file", () => save("case", filterOf(place()[1])));
  return el("div.exports", el("span.note", "Export"), whole, buttons);
}

export const outages = (stretches) =>
  stretches.map((each) => el("p.callout.bad", `The cluster was down from ${span(each)} UTC, and took nothing in.`));

/** Whether the result lacks anything that it should have read. */
export function hasGaps(report) {
  const { windows, alias_gaps: gaps, outages: down } = report.coverage;
  const isShort = windows.some((window) => window.state !== "sealed") || missingWindows(report).length > 0;
  return isShort || inRuns(report, "down") > 0 || gaps.length > 0 || down.length > 0 || Boolean(report.failure);
}

const relaysBehind = ({ coverage }) => coverage.delivery.filter(({ state }) => state === "behind").map(({ relay }) => relay);

/** Whether a group of it may lack members or messages, for any reason. */
export const isPartial = (report) =>
  hasGaps(report) ||
  relaysBehind(report).length > 0 ||
  report.skipped?.length > 0 ||
  Boolean(report.interim || report.long?.shortened || report.capped?.users || report.coverage.over_quota);

/** Whether the picture is whole. */
export function wholeness(report, ...more) {
  const { windows, alias_gaps: gaps, outages: down, wrong_clocks: clocks } = report.coverage;
  const [missing, silent] = [missingWindows(report), silentRelays(report)];
  const total = windows.length + inRuns(report, "sealed") + inRuns(report, "down");
  const sealed = windows.filter((window) => window.state === "sealed").length + inRuns(report, "sealed");
  const all = counted(total, "window");
  const behind = relaysBehind(report);
  const kind = hasGaps(report) ? "bad" : silent.length || isPartial(report) ? "warn" : "good";
  const whole = sealed < total ? `${count(sealed)} of ${all} sealed. ` : `All ${all} sealed. `;
  const stale = report.messages > 0 && ". This is what its last version found.";
  const offBy = ([relay, offsets]) => el("span", said(relay), ` (${offsets.map(count).join(", ")} s)`);
  return [
    report.failure && el("p.callout.bad", el("strong", "This range could not be analysed: "), said(report.failure), stale),
    outages(down),
    el(
      `p.callout.${kind}`,
      el("strong", missing.length ? `${count(missing.length)} of ${all} missing. ` : whole),
      missing.length > 0 && "Groups may be smaller than they are, or absent. ",
      gaps.length > 0 &&
        `${counted(gaps.length, "earlier window")} could not be read, and may hold aliases or earlier copies. `,
      silent.length > 0 && [`${counted(silent.length, "relay")} silent for a time: `, some(silent, 6), ". "],
      !silent.length && report.messages > 0 && "No relay was silent. ",
      behind.length > 0 && [`${counted(behind.length, "relay")} behind, so some records may be missing: `, some(behind, 6), ". "],
      report.coverage.over_quota > 0 && `${counted(report.coverage.over_quota, "line")} rejected for want of room. `,
      Object.keys(clocks).length > 0 && ["Clocks that are off: ", some(Object.entries(clocks), 4, offBy), ". "],
      report.interim && "This is an interim version. It will not be reissued, and is kept for an hour. ",
      report.long?.shortened && "The range is shorter than the long horizon, because a node has no memory for more. ",
      report.coverage.relays_capped && "There were too many relays to list them all. ",
      more,
    ),
    capped(report),
    report.skipped?.map(({ reason }) => el("p.callout.warn", reason)),
  ];
}

function capped(report) {
  const { users, left_out: leftOut, loudest } = report.capped ?? {};
  if (!users) return null;
  const weight = `${counted(users, "user")} wrote too much to be analysed whole; ${counted(leftOut, "message")} left out`;
  const names = loudest.length > 0 && [" The loudest: ", some(loudest, 5, ({ user }) => memberLink(user, report.to)), "."];
  return el("p.callout.warn", `${weight}, but counted.`, names);
}

export const keywordLink = (keyword) => el("a.chip", { href: address("lookup", { keyword }) }, said(keyword));

/** The names that a member showed, when the feed knows them by a key. */
export const nicksOf = (report, member) => (Object.hasOwn(report.nicks, member) ? report.nicks[member] : []);

export const userLink = (user) => link("lookup", { user }, named(user));

/** For a name as the range that ends `at` that time has it, since it may have passed to somebody else. */
export const memberLink = (user, at) => link("lookup", { user, at }, named(user));
