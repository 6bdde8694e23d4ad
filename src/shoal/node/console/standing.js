// What has been decided about people: the ban list, one person's verdicts, and their release.

import { download, get, send } from "./api.js";
import { action, badge, el, fill, form, joined, named, section, some, table } from "./dom.js";
import { count } from "./format.js";
import { groupLink, people, sparing } from "./outcome.js";
import { userLink } from "./report.js";
import { reason, signing, withReason } from "./signing.js";
import { rulingLine } from "./verdicts.js";

const UNDECIDED = "An earlier release had them both under a coordinated verdict and left out of another. They stay on the ban list until an analyst decides.";

/** One person's, with the form that answers their appeal. `changed` is called once that is saved. */
export function standingOf(standing, changed = () => {}) {
  const holder = el("div.person");
  const decide = (path) => async (values) => {
    const { person, released_ids: ids } = await send("POST", path, { person: standing.person, ...withReason(values) });
    draw(person, ids.length ? ["Released. The webhooks are told of the ids ", some(ids, 10), "."] : "Saved.");
    await changed();
  };
  function draw({ person, name, other_names: others, ids, is_banned: isBanned, is_undecided: isUndecided, verdicts, spared_by: sparedBy }, news) {
    const columns = [["Group", ({ group }) => groupLink(group), "id"], ["Verdict that covers them", ({ ruling, is_newcomer: isNewcomer }) => [rulingLine({ ...ruling, member_list: null, newcomers: null }), isNewcomer && el("small.since", "It took them in as a newcomer, so no analyst has seen them.")]]];
    const deciding = (title, label, path, words) =>
      el("details.narrow", el("summary", title), el("p.note", words), Object.assign(form(label, [reason(), signing()], decide(path)), { className: "undrafted" }));
    fill(
      holder,
      news && el("p.callout.good", { role: "status" }, news),
      el(
        "div.title",
        el("p", el("strong", named(name)), others.length > 0 && [" (also ", some(others, 5), ")"], isBanned ? [" is ", badge("on the ban list", "bad"), " as ", some(ids, 5), "."] : " is not on the ban list."),
        action("Export their evidence", () => download("people/evidence", { person })),
      ),
      isUndecided && el("p.callout.warn", UNDECIDED),
      sparedBy && el("p.callout", "Every verdict passes over them until an analyst includes them. They were ", sparing(sparedBy)),
      verdicts.length > 0 && table(columns, verdicts, 5),
      isBanned && deciding("Release them", "Release", "releases", "This takes only them off the ban list, in every group. Later verdicts pass over them."),
      isUndecided && deciding("Keep them on the ban list", "Keep", "inclusions", "This settles that the coordinated verdicts cover them."),
    );
  }
  draw(standing);
  return holder;
}

export const standingPart = (standings, changed) => standings.length > 0 && section("Decisions about them", standings.map((each) => standingOf(each, changed)));

/** A name may have had several holders, so each is shown with the groups that say who they are. */
export async function standingsUnder(name) {
  const standings = await get("people", { name });
  const note = el("p.note", "This is everybody whom a decision has named so, who may not be the name's holder now.");
  return standings.length > 0 && section("Decisions about them", note, standings.map((each) => standingOf(each)));
}

/** For the page of decisions: the list's export, and those who wait for a decision. */
export async function banListPart() {
  const { people: waiting, in_doubt_after: doubt } = await get("bans", { undecided: true });
  function decider({ person }) {
    const holder = el("div", action("Decide", async () => fill(holder, (await get("people", { person })).map((each) => standingOf(each))), "button.plain"));
    return holder;
  }
  const columns = [["Person", ({ name }) => userLink(name)], ["Banned through", ({ groups }) => joined(groups.map(groupLink), ", ")], ["", decider, "most"]];
  return section(
    "Ban list",
    el("div.title", el("p.note", "Everybody whom a coordinated verdict covers. To release one person, look up their name."), action("Export the ban list", () => download("bans", { format: "csv" }))),
    doubt !== null && el("p.callout.bad", `A restore may have lost the decisions after number ${count(doubt)}. Compare the list with your ban tool's.`),
    waiting.length > 0 && [el("p.callout.warn", el("strong", `${people(waiting.length)} undecided. `), UNDECIDED), table(columns, waiting, 20)],
  );
}
