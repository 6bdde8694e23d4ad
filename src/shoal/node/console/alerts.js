// The pages under the tab "Alerts". Each needs its own role.

import { address, el } from "./dom.js";
import { INVESTIGATORS } from "./identity.js";
import { guardedPage, isOpen } from "./roles.js";
import { rulesPage } from "./rules.js";
import { watchesPage } from "./watches.js";
import { webhooksPage } from "./webhooks.js";

const PARTS = [
  { page: "rules", title: "Benign rules", draw: rulesPage },
  { page: "watches", title: "Watches", draw: watchesPage, roles: INVESTIGATORS },
  { page: "webhooks", title: "Webhooks", draw: webhooksPage, roles: ["admin"] },
];

const framed = (part) => async (parameters, view) => {
  const tab = ({ page, title }) => el("a.tab", { href: address(page), ariaCurrent: page === part.page ? "page" : null }, title);
  return [el("div.parts", PARTS.filter(isOpen).map(tab)), await guardedPage(part)(parameters, view)];
};

export const ALERT_PAGES = new Map([["alerts", framed(PARTS[0])], ...PARTS.map((part) => [part.page, framed(part)])]);
