// Verdicts and the allowlist.

import { get, send } from "./api.js";
import { action, askingAction, badge, choice, el, field, fill, filtered, form, later, link, problem, said } from "./dom.js";
import { search, section, table } from "./dom.js";
import { counted, moment } from "./format.js";
import { userLink } from "./report.js";

const VERDICTS = ["coordinated", "watch", "benign"];
const READING_MS = 1500; // a key pressed sooner after a warning was not an answer to it

/** The author is the token's name. Those who share a token may sign too. */
function signature() {
  const oninput = ({ target }) => localStorage.setItem("by", target.value);
  const input = el("input", { name: "by", maxLength: 100, value: localStorage.getItem("by"), oninput });
  return field("Signed (optional)", input);
}

const reason = (value = "") => field("Reason", el("input", { name: "reason", required: true, maxLength: 1000, value }));

function withReason(values) {
  if (!values.reason.trim()) throw new Error("Give a reason, so that the next analyst knows why.");
  return values;
}

const author = ({ by, signed }) => (signed ? `${by} (${signed})` : by);

export const signed = (each) => el("small", each.by && [said(author(each)), ", "], `${moment(each.at)} UTC`);

const restoredBy = ({ restored }) => restored && el("small", "Restored by ", said(restored.by), `, ${moment(restored.at)} UTC`);

const line = (each) => [each.verdict ? badge(each.verdict) : "Undone", " ", said(each.reason), signed(each), restoredBy(each)];

/** Whether an Undo would leave an earlier verdict standing. */
function hasOverruled(rulings) {
  const depth = rulings.reduce((n, each) => (each.verdict ? (each.restored ? Math.max(n - 1, 1) : n + 1) : 0), 0);
  return depth > 1;
}

/** Shows a group's verdicts with `draw`. A change applies only to those shown; if there are newer, it shows them. */
function ruler(shown, draw, onConflict = () => {}) {
  const [path, holder] = [`verdicts/${shown.group}`, el("div")];
  async function rule(method, parameters, values) {
    try {
      shown = await send(method, path + search({ ...parameters, seen: shown.revision }), values);
      if (!parameters.revert) sessionStorage.setItem(path, shown.revision);
      redraw();
      return true;
    } catch (error) {
      if (error.status !== 409) throw error;
      const [seen, warning] = [shown.revision, Object.assign(problem(error), { tabIndex: -1 })];
      shown = await get(path);
      if (shown.revision === seen) throw error;
      redraw(warning);
      warning.focus();
      onConflict();
    }
  }
  function redraw(conflict) {
    const isMine = sessionStorage.getItem(path) === String(shown.revision);
    const standing = shown.rulings.at(-1)?.verdict && shown.rulings.at(-1);
    const label = !standing || isMine ? "Undo" : ["Undo the verdict of ", said(author(standing) || "somebody")];
    const undo = standing && [
      action(label, () => rule("DELETE", { revert: true }), "button.plain"),
      hasOverruled(shown.rulings) && action("Withdraw all", () => rule("DELETE", {}), "button.plain"),
    ];
    fill(holder, conflict, draw(shown.rulings, undo));
  }
  redraw();
  return [holder, rule];
}

/** After a colleague's ruling, a second Enter must not overrule her. That takes a click, an edit, or a pause. */
function holdsEnter(entry) {
  let warnedAt = null;
  const button = entry.querySelector("button.primary");
  entry.addEventListener("input", () => (warnedAt = null));
  button.addEventListener("click", (event) => {
    const isMeant = event.detail > 0 || (document.activeElement === button && Date.now() - warnedAt > READING_MS);
    if (warnedAt && !isMeant) event.preventDefault();
    else warnedAt = null;
  });
  return () => (warnedAt = Date.now());
}

/** `source` is the result on screen, whose evidence is kept with the verdict. `lapse` is the warning that the last
 * verdict no longer holds: the form then starts blank, and a new verdict removes the warning. */
export function verdictPanel(group, source, lapse) {
  function draw(rulings, undo) {
    const earlier = rulings.toReversed();
    return [
      undo ? el("div.standing", el("p", line(earlier.shift())), undo) : el("p.note", "No verdict. Shoal never bans anyone."),
      earlier.length > 0 && el("details", el("summary", "Earlier"), earlier.map((each) => el("p", line(each)))),
    ];
  }
  function panel(verdicts) {
    const [[holder, rule], last] = [ruler(verdicts, draw, () => hold()), lapse ? null : verdicts.rulings.at(-1)];
    const finding = Object.assign(choice("verdict", VERDICTS, last?.verdict, "Choose…"), { required: true });
    const fields = [field("Verdict", finding), signature(), reason(last?.reason)];
    const entry = form("Save the verdict", fields, async (values) => (await rule("PUT", source, withReason(values))) && lapse?.remove());
    const hold = holdsEnter(entry);
    return el("div.verdict", holder, entry);
  }
  return later(get(`verdicts/${group}`).then(panel));
}

/** Adds these users, or else those that the analyst types. `done` is given the allowlist, with notes on the names. */
export function allowForm(done, users) {
  const box = el("textarea", { name: "names", rows: 2, required: true });
  const typed = !users && field("Names, with commas or on lines of their own", box);
  return form("Add to the allowlist", [typed, reason(), signature()], async ({ names, ...values }) => {
    const add = users ?? names.split(/[,\n]/).map((name) => name.trim()).filter(Boolean);
    if (!add.length) throw new Error("Give at least one name.");
    await done(await send("PATCH", "allowlist", { add, ...withReason(values) }));
    box.value = "";
  });
}

/** An undone verdict keeps its row, so that the next one does not move under the pointer. */
function verdictsTable(verdicts) {
  const standing = verdicts.filter((each) => each.group === each.current_id && each.rulings.at(-1).verdict);
  const draw = (rulings, undo) => el("div.standing", el("p", line(rulings.at(-1))), undo);
  const columns = [
    ["Group", ({ group }) => link("lookup", { group }, group), "id"],
    ["Verdict", (each) => ruler(each, draw)[0]],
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
  const remove = (users) => send("PATCH", "allowlist", { remove: users, by: localStorage.getItem("by") ?? "" });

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
    }
    return row.isGone ? gone : action("Remove", work, "button.plain");
  }
  /** Of the names that were added together, it takes only those that the search has left in the table. */
  function removalOfAll(kept) {
    const together = Map.groupBy(kept, (row) => row.entry);
    return ({ entry }) => {
      const users = () => together.get(entry).filter((row) => !row.isGone).map((row) => row.user);
      const question = () => `Take ${counted(users().length, "name")} off the allowlist?`;
      return users().length > 1 && askingAction(() => `Remove all ${users().length}`, question, () => remove(users()).then(draw));
    };
  }
  function draw({ entries, removed, notes = {} }) {
    const columnsOf = (kept) => [...about, ["", removal, "tight"], ["", removalOfAll(kept), "tight"]];
    fill(
      listed,
      Object.entries(notes).map(([name, why]) => el("p.callout.warn", { role: "alert" }, said(name), " ", said(why), ".")),
      names("Find a name", rowsOf(entries), columnsOf, listed.querySelector(".filter")?.value),
    );
    drawTakenOff({ removed });
  }
  draw(allowlist);
  const purpose = el("p.note", "Known bots. Every result leaves them out when it is read, and lists what it hid.");
  return [section("Allowlist", purpose, el("div.narrow", allowForm(draw)), listed), takenOff];
}

export async function decisionsPage() {
  const [verdicts, allowlist] = await Promise.all([get("verdicts"), get("allowlist")]);
  return [el("h1", "Decisions"), section("Verdicts", verdictsTable(verdicts)), allowlistParts(allowlist)];
}
