// Verdicts and the allowlist.

import { get, send } from "./api.js";
import { action, badge, el, field, fill, filtered, form, later, link, said, section, table } from "./dom.js";
import { moment } from "./format.js";
import { userLink } from "./report.js";

const VERDICTS = ["coordinated", "watch", "benign"];

/** A token names only a role, so analysts sign their own decisions. */
function signature() {
  const onchange = ({ target }) => localStorage.setItem("by", target.value);
  return field("Your name", el("input", { name: "by", maxLength: 100, value: localStorage.getItem("by"), onchange }));
}

const reason = () => field("Reason", el("input", { name: "reason", required: true, maxLength: 1000 }));

const signed = ({ by, at }) => el("small", by && [said(by), ", "], `${moment(at)} UTC`);

export function verdictPanel(group) {
  const [path, holder] = [`verdicts/${group}`, el("div.verdict")];
  function draw({ rulings }) {
    const earlier = rulings.toReversed();
    const standing = earlier[0]?.verdict && earlier.shift();
    const undo = action("Undo", async () => draw(await send("DELETE", path)), "button.plain");
    const line = (each) => [each.verdict ? badge(each.verdict) : "Undone", " ", said(each.reason), signed(each)];
    const choice = el("select", { name: "verdict" }, VERDICTS.map((verdict) => el("option", verdict)));
    const fields = [field("Verdict", choice), signature(), reason()];
    return fill(
      holder,
      standing
        ? el("div.standing", el("p", line(standing)), undo)
        : el("p.note", "No verdict. Shoal never bans anyone."),
      form("Save the verdict", fields, async (values) => draw(await send("PUT", path, values))),
      earlier.length > 0 && el("details", el("summary", "Earlier"), earlier.map((each) => el("p", line(each)))),
    );
  }
  return later(get(path).then(draw));
}

/** Adds these users, or else those that the analyst types. */
export function allowForm(reload, users) {
  const typed = !users && field("Names, one on each line", el("textarea", { name: "names", rows: 2, required: true }));
  return form("Add to the allowlist", [typed, reason(), signature()], async ({ names, ...values }) => {
    const add = users ?? names.split("\n").map((name) => name.trim()).filter(Boolean);
    await send("PATCH", "allowlist", { add, ...values });
    await reload();
  });
}

export async function decisionsPage(_, reload) {
  const [verdicts, allowlist] = await Promise.all([get("verdicts"), get("allowlist")]);
  const undoing = (label, ...call) => action(label, () => send(...call).then(reload), "button.plain");
  const removing = (label, remove) => undoing(label, "PATCH", "allowlist", { remove });
  const standing = verdicts.map(({ group, rulings }) => ({ group, ...rulings.at(-1) })).filter((each) => each.verdict);
  const verdictColumns = [
    ["Group", ({ group }) => link("lookup", { group }, group), "id"],
    ["Verdict", (each) => badge(each.verdict), "tight"],
    ["Reason", (each) => [said(each.reason), signed(each)], "wide"],
    ["", (each) => undoing("Undo", "DELETE", `verdicts/${each.group}`), "tight"],
  ];
  const allowed = allowlist.entries.toReversed().flatMap((entry) => entry.users.map((user) => ({ ...entry, user })));
  const allowColumns = [
    ["User", (each) => userLink(each.user)],
    ["Reason", (each) => [said(each.reason), signed(each)], "wide"],
    ["", (each) => removing("Remove", [each.user]), "tight"],
    ["", ({ users }) => users.length > 1 && removing(`Remove all ${users.length}`, users), "tight"],
  ];
  const words = (each) => [each.user, each.reason];
  return [
    el("h1", "Decisions"),
    section(
      "Verdicts",
      standing.length
        ? table(verdictColumns, standing.sort((a, b) => b.at - a.at))
        : el("p.note", "None yet. Give one on a group's page."),
    ),
    section(
      "Allowlist",
      el("p.note", "Known bots. Every result leaves them out when it is read, and lists what it hid."),
      el("div.narrow", allowForm(reload)),
      allowed.length > 0 && filtered("Find a name", allowed, words, (rows) => table(allowColumns, rows)),
    ),
  ];
}
