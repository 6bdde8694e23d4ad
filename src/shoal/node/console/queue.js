// The first page: one row for each group, across all retained results.

import { download, get } from "./api.js";
import { bulkPanel } from "./bulk.js";
import { claimControl, followedClaims } from "./claims.js";
import { daysPlot, exportDays } from "./days.js";
import { action, address, badge, choice, clickDone, el, field, fill, link, named, problem, said, slipIn, spelledName, table, unspelled } from "./dom.js";
import { count, counted, iso, moment, percent } from "./format.js";
import { firstFew, groupsPage, kindOf, stepThroughRows } from "./groups.js";
import { makeLink } from "./make.js";
import { relation, rowLink } from "./related.js";
import { keywordLink, offerAsNow } from "./report.js";
import { live } from "./status.js";
import { terms } from "./terms.js";

const FILTERS = ["verdict", "since", "assignee", "keyword", "room", "min_size", "min_probability", "max_probability", "sort", "rule"];
const PAGE = 100;
const CHANGES = { new: "new", returned: "returned", grown: "grew", new_link: "new link", new_script: "new script", outdated: "was benign", parted: "was several groups", escaped: "escaped a rule", capped: "reached its cap of newcomers" };

export async function queuePage(parameters, view) {
  const filter = { ...Object.fromEntries(FILTERS.map((name) => [name, parameters.get(name)])), offset: parameters.get("offset") };
  view.newest = (await get("results", { limit: 1 })).versions[0]?.version;
  const first = await read(filter).catch((error) => (error.status === 409 ? null : Promise.reject(error)));
  if (!first) return [await groupsPage(new URLSearchParams(), view), el("p.note", "The queue appears once the cluster's upgrade is finished.")];
  const shown = { page: first, drawn: Promise.resolve() };
  const exportRows = () => download("queue", { ...asked(filter), offset: null, format: "csv", fingerprint: shown.page.fingerprint });
  const exports = el("div.exports", el("span.note", "Export"), [
    action("Groups", () => (shown.slip ? Promise.reject(shown.slip) : shown.drawn.then(exportRows).catch(offerAsNow))),
    action("Counts by day", () => exportDays(shown.page.days)),
  ]);
  const title = el("div.title", el("h1", "Queue"), makeLink({}), exports);
  if (first.days.length) return [title, workbench(shown, filter)];
  if (!view.newest) return groupsPage(new URLSearchParams(), view);
  const why = first.allowlisted ? "The allowlist hides every retained group." : "No retained result has a group.";
  return [title, el("div.empty", el("h2", "Nothing is waiting"), el("p", why), link("groups", {}, "See the latest result"))];
}

/** With no verdict in the address, the page shows the open groups. Its times are UTC. */
function asked({ verdict, since, min_probability: least, max_probability: most, ...rest }) {
  const share = (typed) => (typed ? String(typed / 100) : null);
  const epoch = since && Math.max(Date.parse(`${since}Z`) / 1000, 0);
  return { ...rest, min_probability: share(least), max_probability: share(most), verdict: verdict === "any" ? null : verdict || "open", since: Number.isNaN(epoch) ? since : epoch };
}

const read = (filter) => get("queue", { ...asked(filter), limit: PAGE });

/** The figures, the filter and the list. The address holds the filter, so that going back finds the same list.
 * `shown` has the page to export. */
function workbench(shown, filter) {
  const [figures, holder] = [el("div"), el("div.ranking", { onkeydown: stepThroughRows })];
  const claims = followedClaims(holder, readVerdicts);
  const bulk = bulkPanel(tick, claims, () => change({}));
  const change = (values) => (shown.drawn = reread(values));
  const filters = controls(filter, change);
  let turn = 0;
  function tick(chosen) {
    const [all, ...boxes] = holder.querySelectorAll("[type=checkbox]");
    for (const box of boxes) box.checked = chosen.has(box.value);
    if (all && !chosen.size) all.checked = false;
    return [...chosen].filter((id) => !boxes.some((box) => box.value === id));
  }
  /** Every row keeps its place, also one that the filter would now leave out. */
  async function readVerdicts() {
    const { page } = shown;
    const rows = page.groups.length ? (await get("queue", { group: page.groups.map(({ id }) => id) })).groups : [];
    await clickDone();
    if (page !== shown.page) return;
    claims.learn(rows);
    for (const row of rows) holder.querySelector(`.ruling[data-group="${row.id}"]`)?.replaceWith(verdictCell(row));
  }
  let position; // of the log of decisions, when the rows were last read
  const following = live("span", ({ decisions }) => {
    if (position !== (position = decisions) && holder.isConnected) readVerdicts().catch(() => (position = undefined));
  });
  function draw(page) {
    shown.page = page;
    claims.learn(page.groups);
    fill(figures, summary(page), daysPlot(page.days));
    fill(holder, list(page, bulk.batch, claims), pager(page, Number(filter.offset), (offset) => change({ offset })));
    bulk.redraw();
    readSamples(page).catch(() => {});
  }
  /** They take longer to read than the rows, which do not wait for them. */
  async function readSamples(page) {
    const rows = page.groups.length ? (await get("queue", { group: page.groups.map(({ id }) => id), samples: true })).groups : [];
    await clickDone();
    for (const { id, sample } of page === shown.page ? rows : []) {
      if (sample) fill(holder.querySelector(`.sample[data-group="${id}"]`), el("q", { title: sample.text }, said(sample.text)));
    }
  }
  async function reread(values) {
    const mine = ++turn;
    shown.slip = slipIn(filters);
    if (!shown.slip) history.replaceState(history.state, "", address("queue", Object.assign(filter, values)));
    holder.ariaBusy = "true";
    const page = shown.slip ?? (await read(filter).catch((error) => error));
    await clickDone();
    if (mine !== turn) return;
    if (page instanceof Error) fill(holder, problem(page));
    else draw(page);
    holder.ariaBusy = "false";
  }
  draw(shown.page);
  return [figures, terms(), filters, holder, bulk.node, following];
}

function summary({ days, open, allowlisted, unread }) {
  const all = days.reduce((total, { day, ...counts }) => Object.values(counts).reduce((a, b) => a + b, total), 0);
  return [
    el("p.note", el("strong", `${count(open)} open`), ` of ${counted(all, "group")} in the retained results.`, allowlisted > 0 && ` The allowlist hides ${count(allowlisted)} more.`),
    unread.length > 0 && el("p.callout.warn", `${counted(unread.length, "version")} could not be read, so some groups may be lacking.`),
  ];
}

function controls(filter, change) {
  const apply = () => change({ ...Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, unspelled(value.trim())])), offset: null });
  function clearOnEscape({ key, target }) {
    if (key !== "Escape" || !target.matches("input")) return;
    target.value = "";
    apply();
  }
  const applyIfCleared = ({ target }) => target.type === "search" && !target.value && apply();
  const input = (name, type = "search", more = {}) => el("input", { name, type, value: filter[name] && spelledName(filter[name]), ...more });
  const since = Number(filter.since) ? { value: iso(Math.min(filter.since, 1e11)) } : {};
  const form = el(
    "form.filters",
    { onchange: apply, oninput: applyIfCleared, onkeydown: clearOnEscape, onsubmit: (event) => event.preventDefault() },
    field("Show", choice("verdict", ["open", "any", "none", "coordinated", "watch", "benign", "hidden"], filter.verdict)),
    field("New or changed since (UTC)", input("since", "datetime-local", since)),
    field("Claimed by", input("assignee", "search", { placeholder: "- for nobody" })),
    field("Keyword or site", input("keyword")),
    field("Room", input("room")),
    filter.rule && field("Rule", input("rule")),
    field("Least size", input("min_size", "number", { min: 0 })),
    field("Least likelihood (%)", input("min_probability", "number", { min: 0, max: 100 })),
    field("Most likelihood (%)", input("max_probability", "number", { min: 0, max: 100 })),
    field("Sort by", choice("sort", ["last_seen", "first_seen", "size", "score", "probability"], filter.sort)),
  );
  let wasHalfTyped = false; // such a time has no value, so no change tells of it
  form.elements.since.onkeyup = ({ target }) => {
    if (target.validity.badInput !== wasHalfTyped) apply();
    wasHalfTyped = target.validity.badInput;
  };
  for (const option of form.elements.sort.options) Object.assign(option, { value: option.value, text: option.text.replace("_", " ").replace("probability", "likelihood") });
  return form;
}

function list({ groups }, batch, claims) {
  if (!groups.length) return el("div.empty", el("p", "Nothing matches."));
  const choose = (ids, isChosen) => (isChosen ? batch.add(ids) : batch.remove(ids));
  const box = (ariaLabel, ids, value) => el("input", { type: "checkbox", ariaLabel, value, onchange: ({ target }) => choose(ids(target.checked), target.checked) });
  const every = (isChosen) => groups.map(({ id }) => id).filter((id) => !isChosen || !claims.isColleagues(id));
  const columns = [
    [box("Choose all", every, ""), ({ id }) => box(`Choose ${id}`, () => [id], id), "tight"],
    ["Group", (row) => [rowLink(row), row.made ? el("small", "made by ", named(row.made.by)) : kindOf(row), row.parts?.length > 0 && el("small", `pools ${counted(row.parts.length, "group")}`), slowPart(row)], "id"],
    ["Members", (row) => count(row.size), "number"],
    ["Likelihood", likelihood, "number"],
    ["Last seen", seen, "tight"],
    ["Keywords and rooms", (row) => [firstFew(linksFirst(row.keywords), 4, keywordLink), addedLinks(row), el("small", firstFew(row.rooms, 3, named)), samplePlace(row)], "wide"],
    ["Like earlier groups", ({ related }) => related.length > 0 && relation(related[0], related.length - 1), "half"],
    ["Verdict", verdictCell, "tight"],
    ["Claim", ({ id }) => claimControl(id, claims), "tight"],
  ];
  return el("div.undrafted", table(columns, groups, PAGE));
}

const likelihood = ({ probability }) => probability !== null && (probability > 0.99 ? ">99%" : percent(probability));

function samplePlace({ id }) {
  const place = el("small.sample");
  place.dataset.group = id;
  return place;
}

const slowPart = ({ id, long_version: version }) => version && el("small", link("group", { version, group: id }, "A long result has more"));

const addedLinks = ({ added_links: links }) => links && el("small.since", "added ", firstFew(links, 2, keywordLink));

const linksFirst = (keywords) => keywords.toSorted((one, other) => other.includes(".") - one.includes("."));

function seen({ first_seen: first, last_seen: last, changes }) {
  const news = changes.map((change) => [el(`span.badge.${change === "new" ? "new" : "warn"}`, CHANGES[change]), " "]);
  return [moment(last).slice(0, 16), first < last && el("small", `since ${moment(first).slice(0, 16)}`), el("div", news)];
}

function verdictCell(row) {
  const cell = el("div.ruling", verdictOf(row));
  cell.dataset.group = row.id;
  return cell;
}

function verdictOf({ verdict, rule, ruled_by: by, since_verdict: changes, unseen }) {
  if (rule) return [badge("hidden"), el("small", "by ", link("rules", { rule }, "a benign rule"))];
  const words = changes.map((change) => (change === "grown" && unseen ? `${count(unseen)} not shown` : CHANGES[change]));
  const mark = verdict ? badge(verdict) : changes.length > 0 && el("span.badge.bad", "changed");
  return [mark, verdict && by && el("small", "by ", named(by)), words.map((each) => el("small.since", each))];
}

function pager({ groups, total }, offset, go) {
  return total > 0 && el(
    "p.pager",
    groups.length > 0 && el("span.note", `${count(offset + 1)} to ${count(offset + groups.length)} of ${count(total)}`),
    offset > 0 && action("Previous", () => go(Math.max(Math.min(offset, total) - PAGE, 0) || null), "button.more"),
    offset + PAGE < total && action("Next", () => go(offset + PAGE).then(() => scrollTo(0, 0)), "button.more"),
  );
}
