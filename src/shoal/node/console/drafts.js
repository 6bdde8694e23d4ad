// What the analyst has typed. It is in the tab's storage, so it outlasts a reload, and it goes with her to another node.
// A form that is `about` a group has one draft, whichever result shows the group. Any other belongs to its history entry.

import { erasures, send } from "./api.js";
import { unspelled } from "./dom.js";
import { noteDrafting } from "./identity.js";

export const FIELDS = "input:not([type=password]), textarea, select";

const WORDS = "textarea, input:not([type]), [type=search], .words"; // the fields that may name somebody
const MOST_PAGES = 50; // whose drafts are kept. A draft about a group is never dropped to make room

let onScreen = null; // the history entry whose page is shown, which is the last one while the next is loading
let erasuresOnScreen = 0; // how many had ended when that page was read

const stored = () => new Map(JSON.parse(sessionStorage.getItem("drafts")));

function change(edit) {
  const drafts = stored();
  edit(drafts);
  for (const key of [...drafts.keys()].filter((each) => typeof each !== "string").slice(0, -MOST_PAGES)) drafts.delete(key);
  sessionStorage.setItem("drafts", JSON.stringify([...drafts]));
  tellOtherTabs();
}

function tellOtherTabs() {
  const isBegun = (draft) => ["verdict", "reason", "except", "include"].some((name) => !["", "[]"].includes(draft[name]?.value ?? ""));
  noteDrafting([...stored()].some(([key, draft]) => typeof key === "string" && isBegun(draft)));
}

addEventListener("pageshow", tellOtherTabs);
addEventListener("pagehide", () => noteDrafting(false));

const keyOf = (field) => field.form?.dataset.about ?? onScreen;

const nameOf = (field) => (field.form?.dataset.about ? field.name : `${field.form?.querySelector("button.primary")?.textContent} ${field.name || field.ariaLabel}`);

/** The filters of a list are in its address already. */
const keptFields = (main) => [...main.querySelectorAll(FIELDS)].filter((field) => !field.closest(".filters, .undrafted"));

/** Each keystroke is noted at once, with its form's hidden fields, so no way of leaving or drawing a page can lose it.
 * A page's own form is noted whole when it is sent. One about a group is noted whole at once, or what she left as it was
 * would be filled in again from a colleague's later verdict. */
function noteDraft({ target }) {
  const main = target.closest("main");
  const goesWithIt = (each) => each.form === target.form && (each.type === "hidden" || (each.form?.dataset.about && each.required));
  const isNoted = (each) => each === target || (each.form === target ? !target.dataset.about : goesWithIt(each));
  const fields = main ? keptFields(main).filter(isNoted) : [];
  if (!fields.length) return;
  change((drafts) => {
    const [key, draft] = [keyOf(fields[0]), drafts.get(keyOf(fields[0])) ?? {}];
    for (const field of fields.filter((each) => each === target || !Object.hasOwn(draft, nameOf(each)))) {
      const since = field.matches(WORDS) ? erasuresOnScreen : undefined;
      draft[nameOf(field)] = { value: field.toDraft?.(field.value) ?? field.value, checked: field.checked, since };
    }
    drafts.delete(key); // so that it is the newest
    drafts.set(key, draft);
  });
}

for (const kind of ["input", "submit"]) addEventListener(kind, noteDraft, true);

export const pause = () => new Promise((done) => setTimeout(done, 20));

/** Has the node take out of the drafts the names that it has erased `since` each text was typed. */
export async function maskDrafts() {
  const outdated = (drafts) => [...drafts.values()].flatMap(Object.values).filter(({ value, since }) => value && since < erasures);
  for (let typed; (typed = outdated(stored())).length; ) { // she may type on meanwhile
    const [now, texts, since] = [erasures, typed.map(({ value }) => unspelled(value)), Math.min(...typed.map((each) => each.since))];
    const masked = await send("POST", "masked", { texts, since });
    change((drafts) => {
      for (const each of outdated(drafts)) {
        const at = texts.indexOf(unspelled(each.value));
        if (at >= 0) Object.assign(each, { since: now }, masked[at] !== texts[at] && { value: masked[at] });
      }
    });
  }
}

/** For a page that has just been drawn. Each field gets its text as soon as it is there. */
export async function restoreDrafts(main) {
  const [page, restored] = [main.firstChild, new WeakSet()];
  onScreen = history.state?.entry; // the address may have just moved on
  erasuresOnScreen = erasures;
  while (page === main.firstChild) {
    const drafts = stored();
    for (const field of keptFields(main).filter((each) => !restored.has(each))) {
      const typed = drafts.get(keyOf(field))?.[nameOf(field)];
      restored.add(field);
      if (typed) retype(Object.assign(field, { checked: typed.checked }), field.fromDraft?.(typed.value) ?? typed.value);
    }
    if (!main.querySelector(".loading")) return;
    await pause();
  }
}

/** As if the analyst had typed it, so that her draft has it too. */
export const retype = (control, value) => Object.assign(control, { value }).dispatchEvent(new Event("input", { bubbles: true }));

export const draftOn = (group) => stored().get(group);

export const dropDraft = (group) => change((drafts) => drafts.delete(group));

/** For a group that has got another id. She has seen no verdict under that one, so her `reason` can quote none. */
export function moveDraft(group, successor, reason) {
  const draft = draftOn(group);
  if (draft?.reason && reason) draft.reason.value = reason;
  if (draft) change((drafts) => drafts.set(successor, { ...draft, seen: { value: 0 } }).delete(group));
}

/** This page's drafts and those about groups, for another node's storage. */
export function packedDrafts() {
  const wanted = [...stored()].filter(([key]) => key === onScreen || typeof key === "string");
  return JSON.stringify(wanted.map(([key, draft]) => [key === onScreen ? null : key, draft]));
}

/** They come in the address, so only a field's text is taken from them. */
export function unpackDrafts(packed) {
  const plain = (draft) => Object.entries(draft).map(([name, { value, checked, since }]) => [name, { value: String(value), checked: Boolean(checked), since: since && Math.max(since | 0, 0) }]);
  try {
    change((drafts) => JSON.parse(packed).forEach(([key, draft]) => drafts.set(key ?? history.state.entry, Object.fromEntries(plain(draft)))));
  } catch {
    // The address has been cut or edited, and the page is shown without them.
  }
}
