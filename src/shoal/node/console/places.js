// Where the analyst was on each page, so that Back finds the same version and place.

import { address, place } from "./dom.js";
import { FIELDS, pause } from "./drafts.js";

const visits = new Map(); // by history entry; and by address, for a link to a page that has been seen
let entry = null;
let isRestoring = false;

addEventListener("forgotten", () => visits.clear());

const all = (main, selector) => [...main.querySelectorAll(selector)];

export function leave(main, hash, version) {
  if (isRestoring || main.ariaBusy === "true" || main.querySelector(".sign-in")) return;
  const focused = main.contains(document.activeElement) ? document.activeElement : null;
  const spot = {
    top: scrollY,
    href: focused?.getAttribute("href"),
    row: all(main, "tbody tr").indexOf(focused?.closest("tr")),
    lengths: all(main, "tbody").map((body) => body.children.length),
    open: all(main, "details[open] > summary").map((summary) => summary.textContent),
  };
  visits.set(hash, spot).set(entry, { ...spot, version });
}

/** What is known of the page that is about to be shown. One that had the latest version goes back to that version. */
export function arrive() {
  if (!history.state?.entry) history.replaceState({ entry: Math.random() }, "");
  entry = history.state.entry;
  const [before, [page, parameters]] = [visits.get(entry), place()];
  if (before?.version && !parameters.has("version")) {
    history.replaceState(history.state, "", address(page, { ...Object.fromEntries(parameters), version: before.version }));
  }
  return before ?? visits.get(location.hash);
}

/** Parts of a page arrive one by one, and its height is not known before the last. */
export async function restore(main, before) {
  const mine = entry;
  main.focus({ preventScroll: true });
  scrollTo(0, before?.top ?? 0);
  isRestoring = Boolean(before);
  while (before && mine === entry && main.querySelector(".loading")) await pause();
  if (mine !== entry) return;
  isRestoring = false;
  if (!before) return;

  if (document.activeElement.matches(FIELDS)) return; // she has gone on typing
  for (const summary of all(main, "summary")) summary.parentElement.open = before.open.includes(summary.textContent);
  all(main, "tbody").forEach((body, n) => {
    const more = body.closest(".table")?.querySelector(".more");
    while (more && !more.hidden && body.children.length < before.lengths[n]) more.click();
  });
  // A ruling may have taken the row out of a filtered list, and then the next one has its place.
  const rows = all(main, "tbody tr");
  const inRow = before.row >= 0 && rows[Math.min(before.row, rows.length - 1)];
  const same = before.href && `a[href="${CSS.escape(before.href)}"]`;
  const link = same && (inRow?.querySelector?.(same) ?? main.querySelector(same));
  (link || inRow?.querySelector?.("a") || main).focus({ preventScroll: true });
  scrollTo(0, before.top);
}
