// The pages under the tab "Alerts". Each needs its own role.

import { get } from "./api.js";
import { address, el } from "./dom.js";
import { rulesPage } from "./rules.js";
import { watchesPage } from "./watches.js";
import { webhooksPage } from "./webhooks.js";

const PARTS = [
  { page: "rules", title: "Benign rules", draw: rulesPage },
  { page: "watches", title: "Watches", draw: watchesPage, roles: ["investigator", "admin"] },
  { page: "webhooks", title: "Webhooks", draw: webhooksPage, roles: ["admin"] },
];

/** The role is asked for first, since a call that is refused signs its caller out. */
const framed = (part) => async (parameters, view) => {
  const { role } = await get("me");
  const isOpen = ({ roles }) => !roles || roles.includes(role);
  const tab = ({ page, title }) => el("a.tab", { href: address(page), ariaCurrent: page === part.page ? "page" : null }, title);
  const refusal = () => [el("h1", part.title), el("p.callout", `This page needs a token of the ${part.roles.join(" or ")} role.`)];
  return [el("div.parts", PARTS.filter(isOpen).map(tab)), isOpen(part) ? await part.draw(parameters, view) : refusal()];
};

export const ALERT_PAGES = new Map([["alerts", framed(PARTS[0])], ...PARTS.map((part) => [part.page, framed(part)])]);
