// Shows the page that the address names: #/PAGE?PARAMETERS. `#token=` signs in, and is then taken out.

import { token } from "./api.js";
import { coveragePage } from "./coverage.js";
import { decisionsPage } from "./decisions.js";
import { action, address, el, field, fill, form, joined, link, problem } from "./dom.js";
import { groupPage } from "./group.js";
import { groupsPage } from "./groups.js";
import { lookUpPage, searchForm, versionsPage } from "./history.js";
import { queryPage } from "./query.js";
import { live, poll, redrawLive, status } from "./status.js";

const PAGES = new Map([
  ["groups", groupsPage],
  ["group", groupPage],
  ["coverage", coveragePage],
  ["versions", versionsPage],
  ["query", queryPage],
  ["decisions", decisionsPage],
  ["lookup", lookUpPage],
]);
const TABS = ["Groups", "Coverage", "Versions", "Query", "Decisions"];

const [main, nav] = [document.querySelector("main"), document.querySelector("nav")];
let turn = 0;

function route() {
  const [, page, query] = location.hash.match(/^#?(?:\/([a-z]*)\??)?(.*)$/s);
  const parameters = new URLSearchParams(query);
  if (parameters.has("token")) {
    token.set(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", `#/${page || "groups"}${parameters.size ? `?${parameters}` : ""}`);
  }
  return [PAGES.has(page) ? page : "groups", parameters];
}

async function show() {
  const [[page, parameters], mine] = [route(), ++turn];
  if (!token.get()) return signIn();
  main.ariaBusy = "true";
  drawNav(page);
  poll();
  const content = await PAGES.get(page)(parameters, show).catch((error) => error);
  if (mine !== turn) return;
  if ([401, 403].includes(content.status)) return signIn("That is not an analyst's or an admin's token.");
  fill(main, content instanceof Error ? failed(content, page, parameters) : content);
  main.ariaBusy = "false";
  document.title = `${main.querySelector("h1").textContent} · Shoal`;
  redrawLive();
}

function drawNav(page) {
  const tabs = TABS.map((tab) => {
    const ariaCurrent = tab.toLowerCase().startsWith(page) ? "page" : null;
    return el("a.tab", { href: address(tab.toLowerCase()), ariaCurrent }, tab);
  });
  const health = live("span.health", ({ healthy, summary }, failure) => {
    const [kind, label] = failure ? ["bad", "No status"] : healthy ? ["good", "Healthy"] : ["bad", "Not healthy"];
    return el(`a.${kind}`, { href: address("coverage"), title: failure?.message ?? summary }, label);
  });
  fill(nav, tabs, searchForm(), health, action("Sign out", () => signIn(), "button.plain")).hidden = false;
}

function signIn(reason) {
  token.forget();
  turn += 1;
  const input = el("input", { name: "token", type: "password", required: true, autocomplete: "current-password" });
  const entry = form("Sign in", field("Token", input), (values) => {
    token.set(values.token.trim());
    return show();
  });
  const hint = el("p.note", "Use the analyst's token, which is in the cluster's cluster.json.");
  fill(main, el("div.sign-in", el("h1", "Sign in"), hint, entry, reason && problem({ message: reason })));
  [nav.hidden, main.ariaBusy, document.title] = [true, "false", "Shoal"];
  input.focus();
}

/** Any other node can show the same page. */
function failed(error, page, parameters) {
  const others = (status?.nodes ?? []).filter((node) => node.state === "up" && node.url !== location.origin);
  const there = new URLSearchParams([...parameters, ["token", token.get()]]);
  const links = others.slice(0, 5).map((node) => el("a", { href: `${node.url}/#/${page}?${there}` }, node.name));
  return [
    el("h1", "This page cannot be shown"),
    problem(error),
    el("p", action("Try again", show), " ", link("groups", {}, "Latest groups")),
    [0, 503].includes(error.status) && links.length > 0 && el("p", "Or open it on ", joined(links, ", "), "."),
  ];
}

addEventListener("hashchange", () => {
  scrollTo(0, 0);
  show();
});
show();
