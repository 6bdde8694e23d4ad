// What the queue knows of one group: who has claimed it, and the earlier groups that it is like.

import { get } from "./api.js";
import { claimControl, followedClaims } from "./claims.js";
import { badge, el, fill, joined, link, said, some } from "./dom.js";
import { moment } from "./format.js";
import { keywordLink } from "./report.js";

/** Once its last version has expired, a group is read from its kept case, unless it has changed since. */
export const rowLink = ({ id, version, since_verdict: changes }) =>
  link("group", { ...(version || id.startsWith("m-") ? { version } : { kept: true, last_seen: changes?.length ? true : null }), group: id }, id);

function shared({ links, sites, script }) {
  const what = links.length ? el("span", "link ", said(links[0])) : sites.length > 0 && el("span", "site ", said(sites[0]));
  return ["same ", joined([script && "script", what], " and ")];
}

export const relation = (other, more) => [
  [Object.assign(rowLink(other), { tabIndex: -1 }), " ", other.verdict && badge(other.verdict)],
  el("small", shared(other), more > 0 && `; and ${more} more`),
];

/** For a group's page. The queue lacks a group that only a query has found, and then this is empty. */
export async function placeInQueue(id) {
  const [row] = await get("queue", { group: id }).then(({ groups }) => groups, () => []);
  if (!row) return null;
  const holder = el("section");
  const claims = followedClaims(holder, async () => claims.learn((await get("queue", { group: id })).groups));
  claims.learn([row]);
  const line = (other) => el("li", rowLink(other), " ", other.verdict && badge(other.verdict), " has the ", shared(other), `, and was last seen ${moment(other.last_seen)} UTC.`);
  return fill(
    holder,
    el("h2", "In the queue"),
    el("p", claimControl(row.id, claims)),
    row.added_links && el("p.callout.bad", "Its members have added to what a benign rule vouches for: ", some(row.added_links, 8, keywordLink, " "), "."),
    row.parts?.length > 0 && el("p.callout", "It pools ", some(row.parts, 10, (group) => link("lookup", { group }, group)), ". Each keeps its own verdict."),
    row.related.length > 0 && el("div.callout", "It is like earlier groups. Their verdicts do not cover it.", el("ul", row.related.map(line))),
  );
}
