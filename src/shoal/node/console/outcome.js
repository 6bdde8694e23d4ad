// What a verdict, an undo or a withdrawal does to people. The node works that out, and the pages only put it in words.

import { send } from "./api.js";
import { el, joined, link, named, said, search, some } from "./dom.js";
import { count, moment } from "./format.js";
import { userLink } from "./report.js";

export const people = (number) => (number === 1 ? "1 person" : `${count(number)} people`);

export const groupLink = (group) => link("lookup", { group }, group);

/** The decision by which somebody is spared. */
export const sparing = ({ kind, group, reason, by, at }) => [
  kind === "release" ? "released" : ["left out of ", group ? groupLink(group) : "a verdict"],
  by && [" by ", said(by)],
  ` on ${moment(at)} UTC`,
  reason && [": ", said(reason)],
];

/** Whom an outcome takes a verdict from, and how the ban list changes. The words are for one that `isDone`, or is to come. */
export function consequences({ standing, removed, banned, released, still_banned: stillBanned }, isDone) {
  const line = (names, done, toCome) => names.length > 0 && el("p", `${isDone ? done : toCome} (${count(names.length)}): `, some(names, 20, userLink), ".");
  const through = (name) => el("span", named(name), " (", joined(stillBanned[name].map(groupLink), ", "), ")");
  const still = Object.keys(stillBanned);
  return [
    line(removed, `No longer ruled ${standing}`, `They will no longer be ruled ${standing}`),
    released.length > 0 && (String(released) === String(removed)
      ? el("p", `${people(released.length)} ${isDone ? "left" : "will leave"} the ban list.`)
      : line(released, "Taken off the ban list", "They will leave the ban list")),
    still.length > 0 && el("p", "Still on the ban list through other groups: ", some(still, 8, through), "."),
    line(banned, "Put on the ban list", "They will be put on the ban list"),
  ];
}

/** What a verdict on a group would do. `passed_over` also has those whom `toInclude` picks from it to be included. */
export async function previewOf(id, source, asked, toInclude) {
  const preview = (request) => send("POST", `verdicts/${id}/preview${search(source)}`, request);
  const plain = await preview(asked);
  const include = toInclude(plain.passed_over);
  const request = include.length ? { ...asked, include } : asked;
  const outcome = include.length ? await preview(request) : plain;
  return { ...outcome, passed_over: plain.passed_over, request: { ...request, fingerprint: outcome.fingerprint } };
}

/** What an analyst could not tell from the table of members and her own choices, as a text to compare. */
export function unforeseenIn(outcome, members) {
  const { removed = [], released = [], passed_over: passed = [], allowlisted = [] } = outcome ?? {};
  const shown = new Set(members);
  const unshown = new Set([...removed, ...released].filter((name) => !shown.has(name)));
  return JSON.stringify([[...unshown].sort(), passed.map(({ name }) => name), allowlisted.filter((name) => shown.has(name))]);
}
