// Pages that only some tokens may open. They ask nothing for the others, since a refused call signs its caller out.

import { el } from "./dom.js";
import { tokenRole } from "./identity.js";

export const isOpen = ({ roles }) => !roles || roles.includes(tokenRole.get());

export const guardedPage = (part) => (parameters, view) =>
  isOpen(part) ? part.draw(parameters, view) : [el("h1", part.title), el("p.callout", `This page needs a token of the ${part.roles.join(" or ")} role.`)];
