// The page of decisions: the standing verdicts, the ban list and the allowlist.

import { get, send } from "./api.js";
import { action, askingAction, el, field, fill, filtered, form, later, link, named, said, section, table, unspelled } from "./dom.js";
import { retype } from "./drafts.js";
import { counted } from "./format.js";
import { signature } from "./identity.js";
import { userLink } from "./report.js";
import { reason, signed, signing, withReason } from "./signing.js";
import { banListPart } from "./standing.js";
import { ruler, rulingLine } from "./verdicts.js";
import { weeklyPart } from "./weekly.js";

/** Adds these users, or else those that the analyst types. `done` is given the allowlist, with notes on the names. */
export function allowForm(done, users) {
  const box = el("textarea", { name: "names", rows: 2, required: true });
  const typed = !users && field("Names, each on a line of its own", box);
  return form("Add to the allowlist", [typed, reason(), signing()], async ({ names, ...values }) => {
    const add = users ?? names.split("\n").map((name) => unspelled(name.trim())).filter(Boolean);
    if (!add.length) throw new Error("Give at least one name.");
    await done(await send("PATCH", "allowlist", { add, ...withReason(values) }));
    if (box.value === names) retype(box, "");
  });
}

/** The benign verdicts that have lapsed, by group. The queue knows of those that the latest result lacks. */
async function outdatedNow() {
  const report = await get("report", { verdict: "none" }).catch((error) => (error.status === 404 ? {} : Promise.reject(error)));
  const { groups } = await get("queue", { verdict: "open" }).catch((error) => (error.status === 409 ? { groups: [] } : Promise.reject(error)));
  const lapsed = groups.filter((row) => row.since_verdict.includes("outdated"));
  return { ...Object.fromEntries(lapsed.map((row) => [row.id, row])), ...report.outdated };
}

/** An undone verdict keeps its row, so that the next one does not move under the pointer. */
function verdictsTable(verdicts, outdated) {
  const standing = verdicts.filter((each) => each.group === each.current_id && each.rulings.at(-1).verdict);
  function cell(each) {
    const mark = el("span");
    const drawMark = (ids) => fill(mark, each.group in ids && [el("span.badge.bad", "changed"), " "]);
    const draw = (rulings, undo, effects) => [el("div.standing", el("p", mark, rulingLine(rulings.at(-1))), undo), effects];
    drawMark(outdated);
    return ruler(each, draw, () => outdatedNow().then((ids) => void drawMark(ids)))[0];
  }
  const columns = [
    ["Group", ({ group }) => link("lookup", { group }, group), "id"],
    ["Verdict", cell],
  ];
  standing.sort((a, b) => b.rulings.at(-1).at - a.rulings.at(-1).at);
  return standing.length ? table(columns, standing) : el("p.note", "None yet. Give one on a group's page.");
}

function allowlistParts(allowlist) {
  const [listed, takenOff] = [el("div"), el("div")];
  const rowsOf = (entries) => entries.toReversed().flatMap((entry) => entry.users.map((user) => ({ ...entry, entry, user })));
  const about = [["User", (each) => userLink(each.user)], ["Reason", (each) => [said(each.reason), signed(each)], "wide"]];
  const names = (label, rows, columnsOf, text) =>
    rows.length > 0 && filtered(label, rows, (each) => [each.user, each.reason], (kept) => table(columnsOf(kept), kept), text);
  const remove = (users) => send("PATCH", "allowlist", { remove: users, by: signature.get() });

  function drawTakenOff({ removed }) {
    const columns = [about[0], ["By", signed, "wide"]];
    fill(takenOff, removed.length > 0 && section("Taken off", names("Find a name taken off", rowsOf(removed), () => columns)));
  }
  function removal(row) {
    const gone = el("span.note", "Taken off");
    async function work(button) {
      drawTakenOff(await remove([row.user]));
      row.isGone = true;
      button.replaceWith(gone);
      listed.querySelectorAll(".together").forEach((each) => each.redraw());
    }
    return row.isGone ? gone : action("Remove", work, "button.plain");
  }
  /** Of the names that were added together, it takes only those that the search has left in the table. */
  function removalOfAll(kept) {
    const together = Map.groupBy(kept, (row) => row.entry);
    return ({ entry }) => {
      const users = () => together.get(entry).filter((row) => !row.isGone).map((row) => row.user);
      const question = () => `Take ${counted(users().length, "name")} off the allowlist?`;
      const asking = () => askingAction(() => `Remove all ${users().length}`, question, () => remove(users()).then(draw));
      const holder = el("span.together", { redraw: () => fill(holder, users().length > 1 && asking()) });
      return holder.redraw();
    };
  }
  function draw({ entries, removed, notes = {} }) {
    const columnsOf = (kept) => [...about, ["", removal, "tight"], ["", removalOfAll(kept), "tight"]];
    fill(
      listed,
      Object.entries(notes).map(([name, why]) => el("p.callout.warn", { role: "alert" }, named(name), " ", said(why), ".")),
      names("Find a name", rowsOf(entries), columnsOf, listed.querySelector(".filter")?.value),
    );
    drawTakenOff({ removed });
  }
  draw(allowlist);
  const purpose = el("p.note", "Known bots. Every result leaves them out when it is read, and lists what it hid.");
  return [section("Allowlist", purpose, el("div.narrow", allowForm(draw)), listed), takenOff];
}

export async function decisionsPage() {
  const [verdicts, allowlist, outdated] = await Promise.all([get("verdicts"), get("allowlist"), outdatedNow().catch(() => null)]);
  const unknown = !outdated && el("p.callout.warn", "The latest result cannot be read, so a benign group may have changed.");
  return [el("h1", "Decisions"), section("Verdicts", unknown, verdictsTable(verdicts, outdated ?? {})), later(banListPart()), allowlistParts(allowlist), weeklyPart()];
}
