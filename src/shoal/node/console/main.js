// Shows the page that the address names: #/PAGE?PARAMETERS. `#token=` signs in, and is then taken out.
// A page is given the parameters and a `view`, with which it can `reload`, and on which it notes its `version`.

import { accountPage } from "./account.js";
import { ALERT_PAGES } from "./alerts.js";
import { get, Refusal, signedOn } from "./api.js";
import { coveragePage } from "./coverage.js";
import { decisionsPage } from "./decisions.js";
import { action, address, askingAction, el, field, fill, form, joined, link, place, problem, said, spelled } from "./dom.js";
import { maskDrafts, restoreDrafts, unpackDrafts } from "./drafts.js";
import { groupPage } from "./group.js";
import { campaignsPage, groupsPage } from "./groups.js";
import { lookUpPage, searchForm, versionsPage } from "./history.js";
import { BY_PROXY, draftingInOtherTabs, INVESTIGATORS, signedIn, token, tokenName, tokenRole } from "./identity.js";
import { makePage } from "./make.js";
import { elsewhere, FIRST_LONG, notices, nowViewing } from "./notices.js";
import { arrive, leave, restore } from "./places.js";
import { queryPage } from "./query.js";
import { queuePage } from "./queue.js";
import { guardedPage } from "./roles.js";
import { conversationPage, searchPage } from "./search.js";
import { live, poll, redrawLive } from "./status.js";
import { surgesPage } from "./surges.js";

const PAGES = new Map([
  ["queue", queuePage],
  ["groups", groupsPage],
  ["campaigns", campaignsPage],
  ["surges", surgesPage],
  ["group", groupPage],
  ["make", makePage],
  ["coverage", coveragePage],
  ["versions", versionsPage],
  ["query", queryPage],
  ["decisions", decisionsPage],
  ["lookup", lookUpPage],
  ["search", guardedPage({ title: "Search", draw: searchPage, roles: INVESTIGATORS })],
  ["conversation", guardedPage({ title: "Conversation", draw: conversationPage, roles: INVESTIGATORS })],
  ["account", guardedPage({ title: "Account", draw: accountPage, roles: INVESTIGATORS })],
  ...ALERT_PAGES,
]);
const TABS = ["Queue", "Groups", "Campaigns", "Surges", "Coverage", "Versions", "Query", "Search", "Decisions", "Alerts"];

const [main, nav, aside, skip] = ["main", "nav", "aside", ".skip"].map((tag) => document.querySelector(tag));
let turn = 0;

function route() {
  const [page, parameters] = place();
  if (parameters.has("token")) {
    token.set(parameters.get("token"));
    unpackDrafts(parameters.get("drafts") ?? "[]");
    for (const name of ["token", "drafts"]) parameters.delete(name);
    history.replaceState(history.state, "", `#/${page}${parameters.size ? `?${parameters}` : ""}`);
  }
  return [PAGES.has(page) ? page : "queue", parameters];
}

let shown = {}; // the view of the page on screen

async function show() {
  const [[page, parameters], mine] = [route(), ++turn];
  if (!token.get()) return signIn();
  main.ariaBusy = "true";
  drawNav(ALERT_PAGES.has(page) ? "alerts" : page);
  poll();
  const view = { reload: show };
  const content = await learnName().then(() => PAGES.get(page)(parameters, view)).then((drawn) => maskDrafts().then(() => drawn)).catch((error) => error);
  if (mine !== turn) return;
  if ([401, 403].includes(content.status)) return signIn(whyRefused(content));
  fill(main, content instanceof Error ? failed(content) : content);
  restoreDrafts(main);
  nowViewing((shown = view));
  if (page.startsWith("group") && view.version >= FIRST_LONG) markTab("campaigns");
  main.ariaBusy = "false";
  document.title = `${main.querySelector("h1").textContent} · Shoal`;
  redrawLive();
  return true;
}

/** No page is shown before it can say whom it acts as. */
async function learnName() {
  if (tokenName.get() && tokenRole.get()) return;
  const [secret, { name, role }] = [token.get(), await get("me")];
  if (secret === token.get()) tokenName.set(name), tokenRole.set(role);
  fill(nav.querySelector(".me"), said(tokenName.get()));
}

function whyRefused({ status, message }) {
  if (/sign-on/.test(message)) return message;
  if (status === 403) return "That is not an analyst's or an admin's token.";
  return /revoked|expired/.test(message) ? `${message} Ask an admin for a new one.` : "The cluster does not know that token.";
}

function markTab(page) {
  for (const tab of nav.querySelectorAll(".tab")) tab.ariaCurrent = tab.textContent.toLowerCase().startsWith(page) ? "page" : null;
}

function drawNav(page) {
  const tabs = TABS.map((tab) => el("a.tab", { href: address(tab.toLowerCase()) }, tab));
  const health = live("span.health", ({ healthy, summary }, failure) => {
    const [kind, label] = failure ? ["bad", "No status"] : healthy ? ["good", "Healthy"] : ["bad", "Not healthy"];
    return el(`a.${kind}`, { href: address("coverage"), title: failure?.message ?? summary }, label);
  });
  fill(aside, notices());
  const me = el("strong.me", { title: "Verdicts and changes are recorded under this name" }, said(tokenName.get()));
  fill(nav, tabs, searchForm(), health, me, askingAction(() => "Sign out", whoWouldLoseWork, signOut)).hidden = false;
  markTab(page);
}

function whoWouldLoseWork() {
  const names = draftingInOtherTabs().map(spelled).join(" and ");
  return names && `Another tab has an unsaved verdict of ${names}, which will be lost. Sign out in every tab?`;
}

function signOut() {
  token.forgetAll();
  signIn();
}

function signIn(reason) {
  token.drop();
  turn += 1;
  fill(aside);
  const input = el("input", { name: "token", type: "password", required: true, autocomplete: "current-password" });
  const entry = form("Sign in", field("Token", input), (values) => {
    token.set(values.token.trim());
    return show();
  });
  const others = signedIn().map(({ name, resume }) => action(["Continue as ", said(name)], () => (resume(), show())));
  const hint = el("p.note", "Use your own token. An admin makes one with: shoal token add NAME --role analyst");
  const offer = el("div", { hidden: true });
  signedOn().then(({ name, error }) => {
    if (name) fill(offer, action(["Sign on as ", said(name)], () => (token.set(BY_PROXY + name), show()), "button.primary")).hidden = false;
    else if (error && !reason) fill(offer, problem(new Refusal(401, error))).hidden = false;
  });
  fill(main, el("div.sign-in", el("h1", "Sign in"), offer, others.length > 0 && el("p", joined(others)), hint, entry, reason && problem({ message: reason })));
  [nav.hidden, main.ariaBusy, document.title] = [true, "false", "Shoal"];
  input.focus();
}

function failed(error) {
  const group = place()[0] === "group" && place()[1].get("group");
  return [
    el("h1", "This page cannot be shown"),
    problem(error),
    el("p", action("Try again", show), " ", joined([link("groups", {}, "Latest groups"), group && link("lookup", { group }, "Look this group up")], " · ")),
    [0, 503].includes(error.status) && el("p", elsewhere()),
  ];
}

history.scrollRestoration = "manual";
skip.onclick = () => main.focus();
addEventListener("hashchange", async ({ oldURL }) => {
  leave(main, new URL(oldURL).hash, shown.version);
  const before = arrive();
  if (await show()) restore(main, before);
});
addEventListener("again", show);
addEventListener("erased", async () => {
  leave(main, location.hash, shown.version);
  const before = arrive();
  if (!(await show())) return;
  main.append(el("p.callout.toast", { role: "status" }, "Somebody has been erased, so this page was read again."));
  restore(main, before);
});
addEventListener("forgotten", () => fill(main)); // it was drawn for somebody else
addEventListener("leaving", () => (draftingInOtherTabs().some((name) => name !== tokenName.get()) ? signIn() : signOut()));
new ResizeObserver(() => main.style.setProperty("--notices", `${aside.offsetHeight}px`)).observe(aside);
addEventListener("storage", () => token.get() || nav.hidden || signIn()); // she has signed out in another tab
arrive();
show();
