// What the pages of rules and watches share.

import { el, field, said } from "./dom.js";
import { moment } from "./format.js";
import { live } from "./status.js";

export const termFields = () => [
  field("Reason", el("input", { name: "reason", required: true, maxLength: 1000 })),
  field("Days", el("input", { name: "days", type: "number", value: 30, min: 0, max: 366, step: "any", required: true })),
];

export const termsOf = ({ reason, days }) => ({ reason, days: Number(days) });

/** An order ends by the chat's clock, which only status tells. */
export const ending = ({ until, is_removed: isRemoved }) =>
  isRemoved ? "removed" : live("span", ({ now }) => `${now > until ? "ended" : "ends"} ${moment(until)}`);

export const origin = (order) => el("p.note", said(order.reason), " · by ", said(order.by), " · ", ending(order));
