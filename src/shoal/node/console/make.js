// Making a group from names, a search, a near miss or a surge. Its people are shown first, and just those are saved.

import { send } from "./api.js";
import { action, address, el, evenEmpty, field, fill, filtered, form, link, named, notesOn, problem, said, section, some, table, unspelled, visit } from "./dom.js";
import { digest } from "./digests.js";
import { retype } from "./drafts.js";
import { count, counted, moment, span } from "./format.js";
import { mayInvestigate } from "./identity.js";
import { conversationLink } from "./messages.js";
import { keywordLink, memberLink } from "./report.js";
import { author, reason, signing, withReason } from "./signing.js";

const NUMBERS = ["from", "to", "version", "near_miss"];

export const makeLink = (source, label = "Make a group") => el("a.make", { href: address("make", source) }, label);

function sourceWords({ source, q, has_tag: hasTag, room, version }) {
  const ofVersion = link("groups", { version }, `version ${version}`);
  if (source !== "search") return { names: "a list of names", near_miss: ["a near miss of ", ofVersion], surge: ["a surge of ", ofVersion] }[source];
  return ["a search", q && [" for ", said(q)], hasTag && (q ? " with a tag" : " for a tag"), room && [" in ", named(room)]];
}

export const madeLine = (made) => el("p.callout", "Made by ", said(author(made)), ` on ${moment(made.at)} UTC, from `, sourceWords(made), ": ", said(made.reason));

export async function makePage(parameters) {
  const title = el("h1", "Make a group");
  const ticks = el("input", { name: "left_out", type: "hidden", value: "[]" }); // digests, which her draft keeps while she reads other pages
  if (!parameters.size) return [title, ticks, fromNames(ticks)];
  const source = Object.fromEntries([...parameters].map(([name, value]) => [name, NUMBERS.includes(name) ? Number(value) : name === "allow_missing" || value]));
  if (!source.near_miss && !source.surge && !mayInvestigate()) return [title, el("p.callout", "A group from a search needs a token of the investigator or admin role.")];
  const holder = el("div");
  await showDraft(holder, source, ticks);
  return [title, ticks, holder];
}

/** Names stay out of the address, which outlasts an erasure in the browser's history. */
function fromNames(ticks) {
  const [holder, box] = [el("div"), el("textarea", { name: "names", rows: 6, required: true })];
  const typed = () => box.value.split("\n").map((line) => unspelled(line.trim())).filter(Boolean);
  const entry = form("Show the people", field("Names or ids, one on each line", box), () => showDraft(holder, { names: typed() }, ticks));
  box.addEventListener("input", () => fill(holder));
  const hint = el("p.note", "You can also make one from the page of a search, from a surge, or from a near miss at the foot of a result.");
  return [hint, el("div.narrow", entry), holder];
}

async function showDraft(holder, source, ticks) {
  const [mine, again] = [fill(holder, el("p.note.loading", "Loading…")).firstChild, (changes) => showDraft(holder, { ...source, ...changes }, ticks)];
  const refused = (error) => {
    if ([401, 403].includes(error.status)) throw error;
    const remedy = error.status === 409 && /missing/.test(error.message) && action("Go on without them", () => again({ allow_missing: true }), "button.plain");
    return problem({ message: error.message, remedy });
  };
  const drawn = await send("POST", "made-groups/preview", source).then((draft) => draftParts(draft, again, ticks), refused);
  if (holder.firstChild === mine) fill(holder, drawn);
}

function doubtsOf({ doubts, to, source: { names = [], people = [] } }, again) {
  const but = (list, name) => list.filter((each) => each !== name);
  const line = ({ name, why, holders }) => el(
    "li",
    [named(name), ` ${why}. `],
    holders.length > 0 && ["It may mean ", some(holders, 10, (holder) => memberLink(holder, to), " or "), ". "],
    holders.map((holder) => [action(["Take ", named(holder)], () => again({ people: [...people, holder] })), " "]),
    action(["Drop ", named(name)], () => again({ names: but(names, name), people: but(people, name) })),
  );
  return doubts.length > 0 && el("div.callout.warn", "No name is guessed, so settle these first:", el("ul", doubts.map(line)));
}

function draftParts(draft, again, ticks) {
  const { id, source, people, allowlisted, keywords, missing } = draft;
  const [names, intent] = [new Map(people.map(({ name }) => [digest(name), name])), el("p.note.intent", { role: "status" })];
  const boxes = new Map();
  let leftOut;
  const members = () => people.map(({ name }) => name).filter((name) => !leftOut.has(name));
  ticks.oninput = () => {
    leftOut = new Set(JSON.parse(ticks.value).flatMap((key) => names.get(key) ?? []));
    for (const [name, tick] of boxes) tick.checked = leftOut.has(name);
    fill(intent, `It will have ${counted(members().length, "member")}`, leftOut.size > 0 && [", and not ", some([...leftOut], 20)], ". It bans nobody until it is given a verdict.");
  };
  function box({ name }) {
    const others = () => JSON.parse(ticks.value).filter((key) => key !== digest(name));
    const onchange = ({ target }) => retype(ticks, JSON.stringify(target.checked ? [...others(), digest(name)] : others()));
    return boxes.set(name, el("input", { type: "checkbox", ariaLabel: `Leave out ${name}`, checked: leftOut.has(name), onchange })).get(name);
  }
  const columns = [
    ["Member", ({ name, other_names: others }) => [memberLink(name, draft.to), others.length > 0 && el("small", "also ", some(others, 3))]],
    ["Ids", ({ ids }) => some(ids, 3)],
    people.some((each) => each.sample) && ["Sample", ({ sample }) => sample && [el("div.text", said(sample.text)), el("small", conversationLink(sample), " in ", named(sample.room))], "most"],
    ["Leave out", box, "tight"],
  ];
  async function save(values) {
    if (!members().length) throw new Error("The group would have nobody.");
    await send("PUT", `made-groups/${id}`, { source, members: members(), ...withReason(values) }).catch((error) => {
      throw Object.assign(error, { remedy: error.status === 409 && action("Show the people again", () => again({}), "button.plain") });
    });
    visit(address("group", { group: id }));
  }
  const words = ({ name, ids, other_names: others, sample }) => [name, ...ids, ...others, sample?.text];
  ticks.oninput();
  return [
    el("p", el("strong", counted(people.length, "account")), `, from ${span(draft)} UTC. Nothing has been saved. `, keywords.length > 0 && some(keywords, 8, keywordLink, " ")),
    notesOn(draft),
    missing > 0 && el("p.callout.bad", `This leaves out ${counted(missing, "missing window")}.`),
    allowlisted.length > 0 && el("p.callout", `The allowlist leaves out ${count(allowlisted.length)}: `, some(allowlisted, 8), "."),
    doubtsOf(draft, again),
    people.length > 0 && el("div.undrafted", filtered("Find a member or a text", people, words, (rows) => table(columns, rows, 200))),
    people.length > 0 && !draft.doubts.length && section("Save it", el("div.narrow", form("Make the group", [reason(), signing(), intent], save))),
  ];
}

/** For the page of a search. One of a person's messages finds only that person. */
export function makeFromSearch({ q, tag, room, from, to, user, allow_missing: allowMissing }) {
  const source = { q, tag, room: evenEmpty(room), from, to, allow_missing: allowMissing };
  return !user && (q || tag || room) && makeLink(source, "Make a group of these people");
}
