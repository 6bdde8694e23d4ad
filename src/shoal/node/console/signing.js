// The reason and the signature that every decision takes.

import { el, field, said } from "./dom.js";
import { count, moment } from "./format.js";
import { signature } from "./identity.js";

/** The author is the token's name. Those who share a token may sign too. */
export function signing() {
  const oninput = ({ target }) => signature.set(target.value);
  return field("Signed (optional)", el("input", { name: "by", value: signature.get(), oninput }));
}

export const reason = (value = "") => field("Reason", el("input", { name: "reason", required: true, value }));

export function withReason(values) {
  if (!values.reason.trim()) throw new Error("Give a reason, so that the next analyst knows why.");
  for (const [name, words, most] of [["reason", "A reason", 1000], ["by", "A signature", 100]]) {
    const length = [...values[name]].length;
    if (length > most) throw new Error(`${words} takes ${count(most)} characters, and this one has ${count(length)}.`);
  }
  return values;
}

export const author = ({ by, signed }) => (signed ? `${by} (${signed})` : by);

export const signed = (each) => el("small", each.by && [said(author(each)), ", "], `${moment(each.at)} UTC`);
