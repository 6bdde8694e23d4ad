// What every page must say at once: that its node is not answering, or that there is a newer result.

import { get } from "./api.js";
import { action, address, el, joined, link, place, spelled, visit } from "./dom.js";
import { packedDrafts } from "./drafts.js";
import { moment, span } from "./format.js";
import { BY_PROXY, token } from "./identity.js";
import { filterOf } from "./report.js";
import { live, otherNodes, redrawLive } from "./status.js";

let viewed = {}; // the page's version, what has superseded it, and the newest version when that was asked
let announced = null; // the newest version that the analyst knows of

/** A page of many versions says which is the `newest` that it has. */
export function nowViewing({ version, newest }) {
  viewed = version >= FIRST_LONG ? { long: version } : { version };
  if (newest) announced = Math.max(announced, newest);
}

export const notices = () =>
  live("div", (status, failure) => (failure ? lostTouch(status, failure) : status && news(status)), true);

/** Any other node can show the same page. The token moves there, since a sign-out there could not remove it here. */
export function elsewhere() {
  const [page, parameters] = place();
  const at = (url, ...more) => `${url}/#/${page}?${new URLSearchParams([...parameters, ...more])}`;
  const moveTo = (url) => (event) => {
    event.preventDefault();
    const there = at(url, ["token", token.get()], ["drafts", packedDrafts()]);
    dispatchEvent(new Event("leaving"));
    location.assign(there);
  };
  const links = otherNodes().map(({ name, url }) => el("a", { href: at(url), onclick: moveTo(url) }, name));
  return links.length > 0 && !token.get()?.startsWith(BY_PROXY) && ["Open this page on ", joined(links, ", "), "."];
}

function lostTouch(status, failure) {
  const stale = `This page may be out of date${status ? `: the last answer was at ${moment(status.now)} UTC` : ""}. `;
  const remedy = [401, 403].includes(failure.status) ? "Sign out, and sign in with another token." : elsewhere();
  return el("p.callout.bad", el("strong", spelled(failure.message)), " ", stale, remedy);
}

export const FIRST_LONG = 100_000_000_001;

function news({ newest, latest_version: latest, long }) {
  announced = Math.max(announced ?? newest?.version ?? 0, viewed.version ?? 0);
  if (!newest) return null;
  if (viewed.version && viewed.askedAt !== newest.version) askIfReissued(viewed, newest.version);
  const [[page, parameters], { version, reissue }] = [place(), viewed];
  const show = (version) =>
    page === "queue" ? action("Update the queue", () => ((announced = version), visit(location.hash)), "button.plain") : link("groups", { version, ...(page !== "lookup" && filterOf(parameters)) }, "Show it");
  const again = address(page, { ...Object.fromEntries(parameters), version: reissue });
  const later = version && latest !== version && latest !== reissue && latest;
  const dismiss = action("Dismiss", () => ((announced = newest.version), redrawLive()), "button.plain");
  const deed = newest.isReissue ? "reissues an earlier result" : "has been published";
  const lines = [
    long?.version > viewed.long && ["There is a newer long result. ", link("campaigns", { version: long.version, ...filterOf(parameters) }, "Show it")],
    reissue && [`Version ${version} was reissued as version ${reissue}. `, el("a", { href: again }, "Show it")],
    later && [`The latest result is version ${latest}. `, show(latest)],
    newest.version > announced &&
      ![reissue, later].includes(newest.version) &&
      [`Version ${newest.version} ${deed}, for ${span(newest)} UTC. `, show(newest.version), " · ", dismiss],
  ];
  return lines.map((line) => line && el("p.callout", line));
}

async function askIfReissued(mine, newest) {
  mine.askedAt = newest;
  try {
    mine.reissue = (await get("results", { before: mine.version + 1, limit: 1 })).versions[0]?.superseded_by;
    redrawLive();
  } catch {
    mine.askedAt = null;
  }
}
