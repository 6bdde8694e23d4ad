// Benign rules: crowds that need nobody's attention, and what each rule has hidden.

import { get, send } from "./api.js";
import { action, address, askingAction, badge, el, field, fill, form, link, notesOn, said, section, some, table, unspelled, visit } from "./dom.js";
import { count, counted, moment } from "./format.js";
import { ending, origin, termFields, termsOf } from "./orders.js";

let added = {}; // the answer to the last rule that was added, which alone has notes on what was typed

export async function rulesPage(parameters, view) {
  if (parameters.has("rule")) return onePage(await get(`rules/${encodeURIComponent(parameters.get("rule"))}`), view);
  const rules = (await get("rules")).reverse();
  const columns = [
    ["Rule", ({ id }) => link("rules", { rule: id }, id), "id"],
    ["Vouches for", ({ links, script }) => some([...links, ...script], 6, said), "half"],
    ["Rooms", ({ rooms, all_rooms: isForAll }) => (isForAll ? el("em", "all") : some(rooms, 3))],
    ["Reason", ({ reason, by }) => [said(reason), el("small", "by ", said(by))]],
    ["Term", ending, "tight"],
  ];
  return [
    el("h1", "Benign rules"),
    el("p.note", "A crowd that posts only a rule's links or script, in its rooms, raises no alert. One that adds a link or a script, or acts elsewhere, escapes it."),
    rules.length ? table(columns, rules) : el("p", "There is no rule."),
    section("Add a rule", addForm(parameters.get("like"))),
  ];
}

const lines = (text) => text.split("\n").map((line) => line.trim()).filter(Boolean);

function addForm(like) {
  const area = (name) => el("textarea", { name, rows: 2 });
  const fields = [
    field("Take the links, words and rooms of this group", el("input", { name: "like", value: like, placeholder: "g-…" })),
    field("Links, one on each line", area("links")),
    field("Script", area("scripts")),
    field("Rooms, one on each line", area("rooms")),
    el("label.check", el("input", { type: "checkbox", name: "all_rooms" }), "It holds everywhere"),
    termFields(),
    el("p", action("Try it on the retained groups", tryIt)),
  ];
  function vouched(values) {
    const where = values.all_rooms ? { all_rooms: true } : {};
    return { links: lines(values.links), scripts: lines(values.scripts), like: values.like.trim() || null, rooms: lines(values.rooms).map(unspelled), ...where };
  }
  async function add(values) {
    added = await send("POST", "rules", { ...vouched(values), ...termsOf(values) });
    visit(address("rules", { rule: added.id }));
  }
  async function tryIt() {
    const typed = () => vouched(Object.fromEntries(new FormData(entry)));
    const [asked, answer] = [JSON.stringify(typed()), await send("POST", "rules/preview", typed())];
    fill(tried, asked === JSON.stringify(typed()) && dryRun(answer));
  }
  const [entry, tried] = [form("Add the rule", fields, add), el("div")];
  entry.addEventListener("input", ({ target }) => ["reason", "days"].includes(target.name) || fill(tried));
  return [el("div.narrow", entry), tried];
}

function dryRun(answer) {
  const { tried, hidden, escaping, warnings } = answer;
  const groupLink = ({ id, version }) => link(version ? "group" : "lookup", { group: id, version }, id);
  const columns = [
    ["Group", groupLink, "id"],
    ["Members", ({ size }) => count(size), "number"],
    ["Last seen", (group) => moment(group.last_seen), "tight"],
    ["Keywords and rooms", ({ keywords, rooms }) => [some(keywords, 6, said), el("small", some(rooms, 3))], "wide"],
    ["Verdict", ({ verdict }) => verdict && badge(verdict), "tight"],
    ["Going by", (group) => (group.is_read ? "messages" : "keywords"), "tight"],
  ];
  return [
    warnings.map((warning) => el("p.callout.bad", { role: "alert" }, warning)),
    notesOn(answer),
    el("p", { role: "status" }, `It would have hidden ${count(hidden.length)} of ${counted(tried, "group")}. Nothing was saved.`),
    hidden.length > 0 && table(columns, hidden),
    escaping.length > 0 && el("p", "These fit it, but their messages would have escaped it: ", some(escaping, 10, groupLink), "."),
  ];
}

function onePage(rule, view) {
  const question = () => "Its groups will count as having no verdict again. Remove it?";
  const remove = askingAction(() => "Remove", question, () => send("DELETE", `rules/${rule.id}`).then(view.reload));
  const parts = [["Links", rule.links, said], ["Script", rule.script, said], ["Also ruled benign", rule.usual_words, said], ["Rooms", rule.rooms]];
  const columns = [
    ["Group", ({ id, version }) => link("group", { group: id, version }, id), "id"],
    ["Members", ({ size }) => count(size), "number"],
    ["First hidden", (group) => moment(group.first_seen), "tight"],
    ["Last hidden", (group) => moment(group.last_seen)],
  ];
  return [
    el("div.title", el("h1", `Rule ${rule.id}`), !rule.is_removed && remove),
    origin(rule),
    added.id === rule.id && notesOn(added),
    el("dl", parts.map(([label, items, show]) => items.length > 0 && [el("dt", label), el("dd", some(items, 30, show))])),
    rule.all_rooms && el("p", "It holds in all rooms."),
    !(rule.script.length || rule.usual_words.length) && el("p.callout.warn", "It knows no words, so a group with three beside the link escapes it. Give a script or a group for those."),
    section("What it hid", el("p.note", "A rule starts with the next version that is published after it was added. Earlier ones keep their groups."), rule.hid.length ? table(columns, rule.hid) : el("p", "It has hidden no group.")),
  ];
}

/** For a group's page: the rule that hides it, or the way to make one. */
export function ruleOn(group, { by_rule: rules = {}, version }) {
  const rule = rules[group.id];
  if (rule) return el("p.callout.good", "It raises no alert, because of the benign rule ", link("rules", { rule }, rule), ".");
  return version && group.keywords.length > 0 && el("p", link("rules", { like: group.id }, "Make a benign rule for crowds like this"));
}
