// Verdicts and the allowlist.

import { get, send } from "./api.js";
import { action, badge, choice, el, field, fill, filtered, form, later, link, problem, said } from "./dom.js";
import { section, table } from "./dom.js";
import { moment } from "./format.js";
import { userLink } from "./report.js";

const VERDICTS = ["coordinated", "watch", "benign"];

/** The author is the token's name. Those who share a token may sign too. */
function signature() {
  const onchange = ({ target }) => localStorage.setItem("by", target.value);
  const input = el("input", { name: "by", maxLength: 100, value: localStorage.getItem("by"), onchange });
  return field("Signed (optional)", input);
}

const reason = (value = "") => field("Reason", el("input", { name: "reason", required: true, maxLength: 1000, value }));

const author = ({ by, signed }) => (signed ? `${by} (${signed})` : by);

export const signed = (each) => el("small", each.by && [said(author(each)), ", "], `${moment(each.at)} UTC`);

const line = (each) => [each.verdict ? badge(each.verdict) : "Undone", " ", said(each.reason), signed(each)];

/** Shows a group's verdicts with `draw`. A change applies only to those shown; if there are newer, it shows them. */
function ruler(shown, draw) {
  const [path, holder] = [`verdicts/${shown.group}`, el("div")];
  async function rule(method, values) {
    try {
      shown = await send(method, `${path}?seen=${shown.revision}`, values);
      sessionStorage.setItem(path, shown.revision);
      redraw();
    } catch (error) {
      if (error.status !== 409) throw error;
      shown = await get(path);
      redraw(problem(error));
    }
  }
  function redraw(conflict) {
    const isMine = sessionStorage.getItem(path) === String(shown.revision);
    const standing = shown.rulings.at(-1)?.verdict && shown.rulings.at(-1);
    const label = !standing || isMine ? "Undo" : ["Undo the verdict of ", said(author(standing) || "somebody")];
    fill(holder, conflict, draw(shown.rulings, standing && action(label, () => rule("DELETE"), "button.plain")));
  }
  redraw();
  return [holder, rule];
}

export function verdictPanel(group) {
  function draw(rulings, undo) {
    const earlier = rulings.toReversed();
    return [
      undo ? el("div.standing", el("p", line(earlier.shift())), undo) : el("p.note", "No verdict. Shoal never bans anyone."),
      earlier.length > 0 && el("details", el("summary", "Earlier"), earlier.map((each) => el("p", line(each)))),
    ];
  }
  function panel(verdicts) {
    const [[holder, rule], last] = [ruler(verdicts, draw), verdicts.rulings.at(-1)];
    const finding = Object.assign(choice("verdict", VERDICTS, last?.verdict, "Choose…"), { required: true });
    const fields = [field("Verdict", finding), signature(), reason(last?.reason)];
    return el("div.verdict", holder, form("Save the verdict", fields, (values) => rule("PUT", values)));
  }
  return later(get(`verdicts/${group}`).then(panel));
}

/** Adds these users, or else those that the analyst types. `done` is given the allowlist, with notes on the names. */
export function allowForm(done, users) {
  const box = el("textarea", { name: "names", rows: 2, required: true });
  const typed = !users && field("Names, with commas or on lines of their own", box);
  return form("Add to the allowlist", [typed, reason(), signature()], async ({ names, ...values }) => {
    const add = users ?? names.split(/[,\n]/).map((name) => name.trim()).filter(Boolean);
    await done(await send("PATCH", "allowlist", { add, ...values }));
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
  const rowsOf = (entries) => entries.toReversed().flatMap((entry) => entry.users.map((user) => ({ ...entry, user })));
  const about = [["User", (each) => userLink(each.user)], ["Reason", (each) => [said(each.reason), signed(each)], "wide"]];
  const names = (label, rows, columns) =>
    rows.length > 0 && filtered(label, rows, (each) => [each.user, each.reason], (kept) => table(columns, kept));
  const remove = (users) => send("PATCH", "allowlist", { remove: users, by: localStorage.getItem("by") ?? "" });

  function drawTakenOff({ removed }) {
    const columns = [about[0], ["By", signed, "wide"]];
    fill(takenOff, removed.length > 0 && section("Taken off", names("Find a name taken off", rowsOf(removed), columns)));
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
  function draw({ entries, removed, notes = {} }) {
    const all = ({ users }) =>
      users.length > 1 && action(`Remove all ${users.length}`, () => remove(users).then(draw), "button.plain");
    fill(
      listed,
      Object.entries(notes).map(([name, why]) => el("p.callout.warn", { role: "alert" }, said(name), " ", said(why), ".")),
      names("Find a name", rowsOf(entries), [...about, ["", removal, "tight"], ["", all, "tight"]]),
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
