// Where the analyst was on each page, so that Back finds the same version, place and typed text.

import { address, place } from "./dom.js";

const FIELDS = "input:not([type=password]), textarea, select";

const visits = new Map(); // by history entry; and by address, for a link to a page that has been seen
const drafts = new Map(); // by history entry: what has been typed, by field
let entry = null;
let onScreen = null; // the entry whose page is shown, which is the last one while the next is loading
let isRestoring = false;

addEventListener("forgotten", () => [visits, drafts].forEach((each) => each.clear()));

const all = (main, selector) => [...main.querySelectorAll(selector)];

const nameOf = (field) => `${field.form?.querySelector("button.primary")?.textContent} ${field.name || field.ariaLabel}`;

/** The filters of a list are in its address already. */
const keptFields = (main) => all(main, FIELDS).filter((field) => !field.closest(".filters"));

/** Each keystroke is noted at once, with the rest of its form, so no way of leaving or drawing a page can lose it. */
function noteDraft({ target }) {
  const main = target.closest("main");
  if (!main) return;
  const draft = drafts.get(onScreen) ?? drafts.set(onScreen, new Map()).get(onScreen);
  for (const field of keptFields(main).filter((each) => (each.form ?? each) === (target.form ?? target))) {
    if (field === target || !draft.has(nameOf(field))) draft.set(nameOf(field), { value: field.value, checked: field.checked });
  }
}

for (const kind of ["input", "submit"]) addEventListener(kind, noteDraft, true);

const pause = () => new Promise((done) => setTimeout(done, 20));

/** For a page that has just been drawn. Each field gets its text as soon as it is there. */
export async function restoreDrafts(main) {
  const [page, restored] = [main.firstChild, new WeakSet()];
  onScreen = entry;
  while (page === main.firstChild) {
    for (const field of keptFields(main).filter((each) => !restored.has(each))) {
      const typed = drafts.get(onScreen)?.get(nameOf(field));
      restored.add(field);
      if (typed) Object.assign(field, typed).dispatchEvent(new Event("input", { bubbles: true }));
    }
    if (!main.querySelector(".loading")) return;
    await pause();
  }
}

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
