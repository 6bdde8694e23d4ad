// Is the picture whole? Windows and relays by slot, late and rejected records, and the nodes.

import { badge, el, link, said, section, some, spelled, table } from "./dom.js";
import { count, counted, duration, moment, span, sum } from "./format.js";
import { heading, missingWindows, outages, readReport, silentRelays, titleOf, wholeness } from "./report.js";
import { live } from "./status.js";

const cell = (state, title) => el(`i.cell.${state}`, { title: `${spelled(title)}: ${state}` });
const legend = (...states) => el("p.legend", states.map((state) => el("span", el(`i.cell.${state}`), state)));

export async function coveragePage(parameters, view) {
  const report = await readReport(parameters, view);
  const back = report && link("groups", report.source, "Groups");
  return [
    report ? [heading(report, `${titleOf(report)}: coverage`), wholeness(report, back)] : el("h1", "No result yet"),
    live("div", troubles),
    report && section("In this result", report.coverage.short ? resultRuns(report) : resultGrid(report)),
    report?.coverage.delivery.length > 0 && section("How far each relay had been delivered", delivery(report)),
    section("Since the latest result", legend("sealed", "unsealed", "open"), live("div", liveGrid)),
    section("Late and rejected records", live("div", intake)),
    section("Nodes", live("div", nodes)),
  ];
}

function troubles({ troubles }, failure) {
  const causes = el("ul", troubles.map(({ text }) => el("li", said(text))));
  return !failure && troubles.length > 0 && el("div.callout.bad", el("strong", "The cluster is not healthy:"), causes);
}

function resultGrid({ coverage }) {
  const slots = Map.groupBy(coverage.windows, (window) => window.start);
  const relaysAt = new Map(coverage.relays.map((slot) => [slot.start, slot]));
  const columns = [
    ["Slot (UTC)", moment, "tight"],
    ["Records", (start) => count(sum(slots.get(start).map((window) => window.records))), "number"],
    ["Windows, by lane", (start) => windowCells(slots.get(start)), "wide"],
    ["Relays", (start) => relayCells(relaysAt.get(start)), "wide"],
  ];
  return [legend("sealed", "missing", "down", "heard", "silent"), table(columns, [...slots.keys()], 30)];
}

/** The short form, of a long range. */
function resultRuns(report) {
  const { runs, relays } = report.coverage.short;
  const [missing, silent] = [Map.groupBy(missingWindows(report), (window) => window.start), silentRelays(report)];
  const figure = (name) => [name, (run) => count(run[name.toLowerCase()]), "number"];
  const lanes = (start) => some(missing.get(start).map((window) => String(window.lane)), 12);
  const times = (relay) => some(relays[relay], 4, ([from, to]) => el("span", span({ from, to })));
  return [
    table([["Windows (UTC)", span, "wide"], ...["Lanes", "Sealed", "Down", "Records"].map(figure)], runs, 30),
    missing.size > 0 && table([["Slot (UTC)", moment, "tight"], ["Missing lanes", lanes, "wide"]], [...missing.keys()], 30),
    silent.length > 0 && table([["Relay", (relay) => said(relay), "tight"], ["Silent (UTC)", times, "wide"]], silent, 30),
  ];
}

function windowCells(windows) {
  const missing = windows.filter((window) => window.state === "missing").map((window) => String(window.lane));
  const title = ({ lane, records, holders }) => `Lane ${lane}, ${counted(records, "record")} on ${holders.join(" ")}`;
  return [
    el("div.cells", windows.map((window) => cell(window.state, window.digest ? title(window) : `Lane ${window.lane}`))),
    missing.length > 0 && el("small", "Missing lanes: ", some(missing, 12)),
  ];
}

function relayCells(slot) {
  if (!slot) return el("span.note", "read for late records only");
  const silent = new Set(slot.silent);
  const relays = [...slot.heard, ...silent].sort();
  return [
    el("div.cells", relays.map((relay) => cell(silent.has(relay) ? "silent" : "heard", relay))),
    silent.size > 0 && el("small", "Silent: ", some(slot.silent, 8)),
  ];
}

const WORST_FIRST = ["behind", "unknown", "complete"];

function delivery({ coverage }) {
  const inState = (state) => coverage.delivery.filter((each) => each.state === state);
  const lacking = ({ state, gaps }) =>
    state === "unknown"
      ? el("span.note", "its sender has not said")
      : gaps.map(([from, to]) => span({ from: Math.floor(from), to: Math.ceil(to) })).join(", ");
  const columns = [
    ["Relay", ({ relay }) => said(relay), "tight"],
    ["Delivery", ({ state }) => badge(state), "tight"],
    ["Watermark (UTC)", ({ watermark }) => (watermark === null ? "" : moment(Math.floor(watermark))), "tight"],
    ["Rejected for want of room", ({ over_quota: lines }) => (lines ? count(lines) : ""), "number"],
    ["This result may lack (UTC)", lacking, "wide"],
  ];
  return [
    el("p.note", `${WORST_FIRST.map((state) => `${count(inState(state).length)} ${state}`).join(", ")}.`),
    table(columns, WORST_FIRST.flatMap(inState), 10),
  ];
}

function liveGrid({ slots, settings }) {
  function cells({ start, open, unsealed }) {
    const { lanes } = settings.earlier_lanes.find((earlier) => start < earlier.before) ?? settings;
    const state = (lane) => (open ? "open" : unsealed.includes(lane) ? "unsealed" : "sealed");
    return el("div.cells", Array.from({ length: lanes }, (_, lane) => cell(state(lane), `Lane ${lane}`)));
  }
  return table([["Slot (UTC)", (slot) => moment(slot.start), "tight"], ["Windows, by lane", cells, "wide"]], slots);
}

function intake(status) {
  const total = (figure) => sum(status.nodes.map((node) => node[figure]));
  const reasons = Map.groupBy(status.nodes.flatMap((node) => Object.entries(node.rejections)), ([reason]) => reason);
  const rejected = [...reasons].map(([reason, counts]) => ["rejected", sum(counts.map(([, lines]) => lines)), reason]);
  const late = ["late", total("late"), "it came after its window closed; it is saved in a later one, and still counts"];
  const rows = [late, ...rejected.sort((a, b) => b[1] - a[1])].filter(([, lines]) => lines);
  const columns = [
    ["Fate", ([fate]) => badge(fate), "tight"],
    ["Lines", ([, lines]) => count(lines), "number"],
    ["Reason", ([, , reason]) => said(reason), "wide"],
  ];
  const saved = `${counted(total("saved"), "line")} saved, ${count(total("late"))} of them late`;
  return [
    el("p.note", `${saved}, and ${count(total("rejected"))} rejected, by the nodes that are up, since each started.`),
    rows.length > 0 && table(columns, rows),
  ];
}

function behind({ result_s: result, passed_over: passed, reissues, saving_s: saving }) {
  const clauses = [
    result && `the next result's range ended ${duration(result)} ago`,
    passed && `${counted(passed, "earlier range")} without a result`,
    reissues && `${counted(reissues, "range")} to reissue`,
    saving && `acknowledgements take ${duration(saving)}`,
  ].filter(Boolean);
  return clauses.length > 0 && el("p.note", `Behind: ${clauses.join("; ")}.`);
}

function nodes(status, failure) {
  const figure = (name) => (node) => (node.state === "down" ? "" : count(node[name]));
  const columns = [
    ["Node", (node) => said(node.name), "tight"],
    ["State", (node) => badge(node.state), "tight"],
    ["Release", (node) => node.release, "tight"],
    ["Lines saved", figure("saved"), "number"],
    ["Backlog", figure("backlog"), "number"],
    ["Copies short", figure("copies_short"), "number"],
    ["Address", (node) => said(node.url), "wide"],
  ];
  const worstFirst = status.nodes.toSorted((a, b) => (a.state === "up") - (b.state === "up") || b.backlog - a.backlog);
  const summary = failure ? `${failure.message} These figures are from ${moment(status.now)}.` : status.summary;
  const kind = status.healthy && !failure ? "good" : "bad";
  return [el(`p.callout.${kind}`, said(summary)), behind(status.behind ?? {}), outages(status.outages), table(columns, worstFirst, 20)];
}
