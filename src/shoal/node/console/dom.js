// Builds elements. A string child is always a text node, so nothing that a user wrote can become markup.

import { count } from "./format.js";

const UNSEEN = /(?![\u200c\u200d])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;
const BLANK = /^[\s\u2800\p{Default_Ignorable_Code_Point}]+$/u;
const BY_NUMBER = /\\(?:x[0-9a-f]{2}|u[0-9a-f]{4}|U000[0-9a-f]{5})/g;
const BY_LETTER = { "\t": "\\t", "\n": "\\n", "\r": "\\r" };

const present = (children) => [children].flat(Infinity).filter((child) => child || child === 0);

export function fill(node, ...children) {
  node.replaceChildren(...present(children));
  return node;
}

/** `spec` is a tag with classes, such as "p.note". A plain object before the children sets properties. */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(node, children.shift());
  return fill(node, children);
}

function byNumber(character) {
  const code = character.codePointAt(0);
  const [mark, digits] = code < 0x100 ? ["x", 2] : code < 0x10000 ? ["u", 4] : ["U", 8];
  return `\\${mark}${code.toString(16).padStart(digits, "0")}`;
}

/** Control characters and direction marks are spelled out, as the commands do. */
export const spelled = (text) => text.replace(UNSEEN, (character) => BY_LETTER[character] ?? byNumber(character));

/** A name or a room, in a form that can be typed again. Fields drop spaces at its ends, so those are spelled out too.
 * So is all of a name that would show as nothing. */
export function spelledName(name) {
  if (BLANK.test(name)) return [...name].map(byNumber).join("");
  const literal = name.replace(BY_NUMBER, (shown) => (unspelled(shown) === shown ? shown : byNumber("\\") + shown.slice(1)));
  return literal.replace(UNSEEN, byNumber).replace(/^\s|\s$/g, byNumber);
}

/** What was typed, with the characters that `spelledName` shows by their numbers put back. */
export function unspelled(text) {
  return text.replace(BY_NUMBER, (shown) => {
    const character = String.fromCodePoint(parseInt(shown.slice(2), 16));
    const isShownSo = character === "\\" || BLANK.test(character) || spelled(character) !== character;
    return isShownSo && byNumber(character) === shown ? character : shown;
  });
}

/** The other reading of a typed `\t`, `\n` or `\r`, which ordinary names have too. */
export const withControls = (text) => text.replace(/\\[tnr]/g, (shown) => JSON.parse(`"${shown}"`));

/** Close to how a node folds a name, so that "Straße" finds "strasse". */
export const folded = (text) => text.normalize("NFKC").toLowerCase().toUpperCase().toLowerCase();

/** A user's text, kept from reordering what is around it. */
export const said = (text) => el("bdi", spelled(text));

export const named = (name) => el("bdi", spelledName(name));

/** A parameter that is given even if it is empty, as a room's name may be. */
export const evenEmpty = (value) => (value === "" ? new String("") : value);

/** A list is a repeated parameter, and an absent value is left out. */
export function search(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, value]) => present(value).map((each) => [name, each]));
  return pairs.length ? `?${new URLSearchParams(pairs)}` : "";
}

export const address = (page, parameters = {}) => `#/${page}${search(parameters)}`;

/** The page and the parameters that the address names now. */
export function place() {
  const [, page, query] = location.hash.match(/^#?(?:\/([a-z]*)\??)?(.*)$/s);
  return [page || "queue", new URLSearchParams(query)];
}

/** Going to the address that is shown asks for it again. */
export function visit(hash) {
  if (new URL(hash, location).hash === location.hash) dispatchEvent(new Event("again"));
  else location.hash = hash;
}

addEventListener("click", (event) => {
  const isPlain = !(event.defaultPrevented || event.ctrlKey || event.metaKey || event.shiftKey);
  if (isPlain && event.target.closest("a")?.href === location.href) visit(location.hash);
});

let pressed = null;
addEventListener("pointerdown", ({ button }) => (pressed ??= button ? null : Promise.withResolvers()), true);
for (const kind of ["pointerup", "pointercancel", "blur"]) {
  addEventListener(kind, ({ target }) => {
    if (kind === "blur" && target !== window) return;
    setTimeout(pressed?.resolve ?? (() => {}));
    pressed = null;
  }, true);
}

/** A click is lost if what is under the pointer is drawn again before the button is let go. */
export const clickDone = () => pressed?.promise;

export const link = (page, parameters, ...children) => el("a", { href: address(page, parameters) }, children);

export const badge = (words, kind = words) => el(`span.badge.${kind}`, words);

export const section = (title, ...children) => el("section", el("h2", title), children);

export const field = (label, control) => el("label", el("span", label), control);

/** The first option, if there is a `blank` to name it, has no value. */
export function choice(name, options, value, blank) {
  const select = el("select", { name }, blank && el("option", { value: "" }, blank), options.map((o) => el("option", o)));
  return Object.assign(select, { value: value ?? (blank ? "" : options[0]) });
}

export const joined = (nodes, separator = " ") => present(nodes).flatMap((node, i) => (i ? [separator, node] : [node]));

/** The first few, and a button for the rest. */
export function some(items, most, show = named, separator = ", ") {
  const onclick = () => fill(holder, joined(items.map(show), separator));
  const rest = items.length > most && [" ", el("button.plain", { onclick }, `+${count(items.length - most)}`)];
  const holder = el("span", joined(items.slice(0, most).map(show), separator), rest);
  return holder;
}

/** A column is [heading, cell(row), class], or false to leave it out. Rows are drawn a page at a time. */
export function table(offered, rows, page = 50) {
  const columns = offered.filter(Boolean);
  const cell = (tag, kind, content) => el(kind ? `${tag}.${kind}` : tag, [content]);
  const [body, more] = [el("tbody"), el("button.more", { onclick: extend })];
  function extend() {
    for (const row of rows.slice(body.children.length, body.children.length + page)) {
      body.append(el("tr", columns.map(([, content, kind]) => cell("td", kind, content(row)))));
    }
    more.hidden = body.children.length === rows.length;
    more.textContent = `Show more (${count(rows.length - body.children.length)} left)`;
  }
  extend();
  const head = el("thead", el("tr", columns.map(([heading, , kind]) => cell("th", kind, heading))));
  return el("div.table", el("table", head, body), more);
}

/** A search box, and a holder for what `show` makes of the rows whose `words` hold its text. */
export function filtered(label, rows, words, show, value = "") {
  const holder = el("div");
  const oninput = ({ target }) => {
    const text = folded(target.value.trim());
    const holds = (word) => [word, spelled(word), spelledName(word)].some((each) => folded(each).includes(text));
    const kept = rows.filter((row) => words(row).some((word) => word && holds(word)));
    fill(holder, kept.length ? show(kept) : el("p.note", "Nothing matches."));
  };
  const box = el("input.filter", { type: "search", placeholder: label, ariaLabel: label, value, oninput });
  oninput({ target: box });
  return [box, holder];
}

export const problem = ({ message, remedy }) => el("p.callout.bad", { role: "alert" }, spelled(message), remedy && [" ", remedy]);

/** How the node read what was typed, or that it knows no such thing. */
export const notesOn = ({ notes = [] }) => notes.map((note) => el("p.callout.warn", said(note)));

/** What is wrong with a number or a time in a form of filters, if anything. */
export function slipIn(filters) {
  const odd = [...filters.elements].find(({ type, validity }) => (type === "number" ? !validity.valid : validity.badInput));
  const wanted = odd?.type === "number" ? `a whole number${odd.validity.rangeUnderflow ? `, from ${odd.min} up` : odd.validity.rangeOverflow ? `, up to ${odd.max}` : ""}` : "a date and a time of day";
  return odd && new Error(`${odd.labels[0].textContent} must be ${wanted}.`);
}

/** Stands in for what a promise will make, so that a slow part holds up no other. */
export function later(promise) {
  const holder = el("div", el("p.note.loading", "Loading…"));
  promise.then((made) => fill(holder, made), (error) => fill(holder, problem(error)));
  return holder;
}

// The first click of two may have put another button under the pointer.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button:not(.more)")) return;
  event.preventDefault();
  event.stopPropagation();
}, true);

/** A handler that disables its control while it works, and shows any failure beside it. */
function guarded(work) {
  let failure;
  return async (event) => {
    event.preventDefault();
    const [holder, control] = [event.currentTarget, event.submitter ?? event.currentTarget];
    failure?.remove();
    control.disabled = true;
    try {
      await work(holder);
    } catch (error) {
      holder.after((failure = problem(error)));
    } finally {
      control.disabled = false;
    }
  };
}

export const action = (label, work, spec = "button") => el(spec, { type: "button", onclick: guarded(work) }, label);

/** An action that first asks its question, in its own place. Cancel has the focus, so a second Enter does no harm.
 * If there is no question just then, it goes ahead. */
export function askingAction(label, question, work) {
  const first = () => action(label(), ask, "button.plain");
  const holder = el("span", first());
  function ask() {
    if (!question()) return work();
    const cancel = action("Cancel", () => fill(holder, first()).firstChild.focus());
    fill(holder, el("span.question", { role: "alertdialog", ariaLabel: question() }, question(), " ", cancel, " ", action("Yes", work)));
    cancel.focus();
  }
  return holder;
}

/** `work` is given the named fields' values, and the form. */
export function form(label, fields, work) {
  const onsubmit = guarded((holder) => work(Object.fromEntries(new FormData(holder)), holder));
  return el("form", { onsubmit, autocomplete: "off" }, fields, el("button.primary", label));
}
