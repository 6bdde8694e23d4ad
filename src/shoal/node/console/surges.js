// A version's surges. They are shown apart from its groups, since only their meaning tells a raid from a visit.

import { get } from "./api.js";
import { el, link, named, said, some, table } from "./dom.js";
import { counted, span } from "./format.js";
import { makeLink } from "./make.js";
import { conversationLink } from "./messages.js";
import { keywordLink, memberLink } from "./report.js";

const MEANING = "A surge is a burst of arrivals in a room. It may be a hate raid or a birthday visit. Accounts that share other facts, such as a picture, are listed too, and may be a class or an office. So is an account that sent one lure to very many rooms, which may be one of your own services. None of these is an accusation, and it reaches no ban tool until you make a group of it and rule on that.";

export async function surgesPage(parameters, view) {
  const found = await get("surges", { version: parameters.get("version") }).catch((error) => (error.status === 404 && !parameters.has("version") ? null : Promise.reject(error)));
  if (!found) return el("div.empty.warn", el("h1", "No result yet"));
  const { version, surges, to } = found;
  view.version = version;
  return [
    el("h1", `Version ${version}: ${counted(surges.length, "surge")}`),
    el("p.note", `${span(found)} UTC · `, link("groups", { version }, "Its groups")),
    el("p", MEANING),
    surges.length ? surges.map((each) => oneSurge(each, version, to)) : el("div.empty", el("p", "No room had a surge.")),
  ];
}

function oneSurge(surge, version, end) {
  const { id, kind, size, rooms, members, keywords, reasons, samples } = surge;
  const columns = [["Time (UTC)", (each) => conversationLink(each), "tight"], ["User", ({ user }) => memberLink(user, end)], ["Text", ({ text }) => el("div.text", said(text)), "most"]];
  const without = samples === undefined ? "An investigator can read its lines." : samples ? "Those who were sampled said nothing." : "Its lines have expired, or cannot be read just now.";
  return el(
    "section",
    el("div.title", el("h2", `${counted(size, "account")} ${kind === "lone" ? "with one lure in many rooms, such as" : "in"} `, some(rooms, 3)), makeLink({ version, surge: id })),
    el("p.note", `${span(surge)} UTC · `, some(members, 6, (name) => memberLink(name, end))),
    reasons.length > 0 && el("ul", reasons.map((each) => el("li", said(each)))),
    keywords.length > 0 && el("p", some(keywords, 8, keywordLink, " ")),
    samples?.length ? table(columns, samples) : el("p.note", without),
  );
}

/** For the page of a result. */
export function surgesNote({ version, surges = [] }) {
  const rooms = some([...new Set(surges.flatMap((each) => each.rooms))], 5, named);
  const words = counted(surges.length, "surge");
  return surges.length > 0 && el("p.callout.warn", "It also has ", version ? link("surges", { version }, words) : words, ", in ", rooms, ".");
}
