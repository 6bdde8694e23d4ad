// Whom a tab acts as. Each token that has signed in has a slot in the browser's storage, and each tab has one slot.

const HANDOVER_MS = 60_000;

const slots = () => Object.keys(localStorage).filter((key) => key.startsWith("token")).map((key) => key.slice("token".length));

const handovers = () => (JSON.parse(localStorage.getItem("handovers")) ?? []).filter(({ at }) => Date.now() - at < HANDOVER_MS);

/** A new tab is the person's whose link opened it, or the only one's who is signed in. It never guesses among several. */
function slotOfNewTab() {
  const opening = handovers().filter(({ hash }) => hash === location.hash).map((each) => each.slot);
  const possible = new Set(opening.length ? opening : slots());
  if (opening.length && possible.size === 1) {
    const used = handovers().findIndex(({ hash }) => hash === location.hash);
    localStorage.setItem("handovers", JSON.stringify(handovers().toSpliced(used, 1)));
  }
  return possible.size === 1 ? [...possible][0] : null;
}

function slot() {
  const own = sessionStorage.getItem("slot") ?? slotOfNewTab();
  if (own !== null) sessionStorage.setItem("slot", own);
  return own;
}

// A tab that a link opens is told nothing of the tab that had the link.
for (const kind of ["click", "auxclick", "contextmenu", "dragstart"]) {
  addEventListener(kind, (event) => {
    const [hash, isPlain] = [event.target.closest?.("a")?.hash, kind === "click" && !(event.ctrlKey || event.metaKey || event.shiftKey)];
    if (!hash || isPlain || !token.get()) return;
    localStorage.setItem("handovers", JSON.stringify([...handovers(), { hash, slot: slot(), at: Date.now() }]));
  }, true);
}

function takeSlot(own) {
  sessionStorage.clear();
  dispatchEvent(new Event("forgotten"));
  if (own !== null) sessionStorage.setItem("slot", own);
}

/** The signature and whatever else the browser has kept belong to the token's holder, and go with the token. */
export const token = {
  get: () => localStorage.getItem(`token${slot()}`),
  set(value) {
    if (value === token.get()) return;
    takeSlot(slots().find((each) => localStorage.getItem(`token${each}`) === value) ?? ` ${Math.random()}`);
    localStorage.setItem(`token${slot()}`, value);
  },
  /** This tab's token only. */
  drop() {
    const own = slot();
    for (const key of ["token", "by", "name", "role"]) localStorage.removeItem(key + own);
    takeSlot(own);
  },
  forgetAll() {
    localStorage.clear();
    takeSlot(null);
  },
};

/** A proxy holds the token of somebody who has signed on. Their slot has only this and their name. */
export const BY_PROXY = "proxy ";

export function credentials() {
  const secret = token.get() ?? "";
  if (secret.startsWith(BY_PROXY)) return { "Shoal-Shown-As": encodeURIComponent(secret.slice(BY_PROXY.length)) };
  return { Authorization: `Bearer ${secret.replace(/[^ -~]/g, "?")}` };
}

/** For work of several calls. What it returns throws once the tab has become somebody else's. */
export function asThisPerson() {
  const secret = token.get();
  return () => {
    if (token.get() !== secret) throw new Error("Somebody else has signed in since.");
  };
}

const ofHolder = (key) => ({
  get: () => localStorage.getItem(key + slot()) ?? "",
  set: (value) => token.get() && localStorage.setItem(key + slot(), value),
});

export const [signature, tokenName, tokenRole] = [ofHolder("by"), ofHolder("name"), ofHolder("role")];

const DRAFTING = `drafting ${Math.random()}`;

/** Tells the other tabs whether this one has a verdict that is not saved. */
export const noteDrafting = (isSo) => (isSo && token.get() ? localStorage.setItem(DRAFTING, slot()) : localStorage.removeItem(DRAFTING));

export function draftingInOtherTabs() {
  const tabs = Object.keys(localStorage).filter((key) => key.startsWith("drafting") && key !== DRAFTING);
  return [...new Set(tabs.map((key) => localStorage.getItem(`name${localStorage.getItem(key)}`)))].filter(Boolean).sort();
}

export const INVESTIGATORS = ["investigator", "admin"];

export const mayInvestigate = () => INVESTIGATORS.includes(tokenRole.get());

/** Those who are signed in in this browser. `resume` makes this tab theirs, and is of no use once they have signed out. */
export function signedIn() {
  const each = slots().map((own) => ({ name: localStorage.getItem(`name${own}`), resume: () => takeSlot(own) }));
  return each.filter(({ name }) => name).sort((a, b) => a.name.localeCompare(b.name));
}
