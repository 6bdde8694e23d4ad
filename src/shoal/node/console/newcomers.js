// A coordinated verdict that takes in newcomers by itself: asking for that, and following whom it has taken.

import { get } from "./api.js";
import { action, askingAction, el, field, fill, link, some, table } from "./dom.js";
import { count, counted, moment } from "./format.js";
import { userLink } from "./report.js";
import { whileShown } from "./status.js";

const WHY_ENDED = {
  time: "its time is up",
  cap: "it has reached its cap",
  stopped: "an analyst has stopped it",
  undone: "an analyst has taken them back",
  verdict: "another verdict was given",
  withdrawal: "it was withdrawn",
  restore: "the cluster was restored or recovered",
};

/** The form's part, which is there only while `finding` says coordinated. */
export function intakeFields(finding) {
  const tick = el("input", { type: "checkbox", name: "takes_in" });
  const number = (name, value, max) => el("input", { name, type: "number", value, min: 1, max, required: true });
  const note = "It bans those who post this script as the core does, with no analyst. Regulars, and anybody who adds words of their own, wait for you.";
  const terms = el("fieldset.intake", field("At most so many", number("most", 200, 250_000)), field("For so many minutes", number("minutes", 60, 10_080)), el("p.note", note));
  const holder = el("div", el("label.check", tick, "Take in newcomers"), terms);
  holder.redraw = () => {
    holder.hidden = finding.value !== "coordinated";
    terms.hidden = terms.disabled = holder.hidden || !tick.checked;
    return holder;
  };
  holder.untick = () => tick.checked && tick.click();
  return holder.redraw();
}

export const intakeAsked = ({ most, minutes }) => most && { newcomers: { most: Number(most), minutes: Number(minutes) } };

function state({ until, most, taken, ended }) {
  const now = ended ? `It takes in no more newcomers, since ${WHY_ENDED[ended]}.` : `It takes in newcomers until ${moment(until)} UTC, or until another verdict is saved.`;
  return `${now} It has taken ${count(taken)} of at most ${count(most)}.`;
}

export const intakeLine = ({ newcomers }) => newcomers && el("small", state(newcomers));

/** For a group whose standing verdict has an intake. `end` stops it, and `grown` is called when it has changed by itself. */
export function newcomersPart(group, end, grown) {
  const holder = el("div.newcomers");
  let drawn;
  async function read() {
    const { intake, additions } = await get(`verdicts/${group}/newcomers`);
    const before = drawn;
    if (before === (drawn = JSON.stringify(intake))) return;
    if (!intake) return fill(holder);
    const columns = [
      ["Taken in", ({ at, version }) => link("groups", { version }, moment(at)), "tight"],
      ["Newcomers", ({ members }) => some(members, 8, userLink)],
    ];
    const question = () => `This releases ${counted(intake.covered, "newcomer")}, and any who come meanwhile. The verdict stands. Go on?`;
    fill(
      holder,
      el(intake.ended === "cap" ? "p.callout.warn" : "p.callout", state(intake)),
      additions.length > 0 && table(columns, additions.toReversed(), 5),
      el("p", !intake.ended && [action("Stop taking in", () => end(true), "button.plain"), " "], intake.covered > 0 && askingAction(() => "Take back the newcomers", question, () => end(false))),
    );
    if (before) await grown();
  }
  read().catch(() => {});
  whileShown(holder, read);
  return holder;
}
