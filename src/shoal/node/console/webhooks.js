// Webhooks: where events go, and how their delivery is getting on.

import { get, send } from "./api.js";
import { action, askingAction, choice, el, field, fill, form, said, section, table } from "./dom.js";
import { count, moment } from "./format.js";
import { live, redrawLive, whileShown } from "./status.js";

const USUAL = ["group.new", "group.changed", "group.returned"];
const EVENTS = [...USUAL, "group.grown", "verdict.given", "verdict.withdrawn", "watch.matched", "campaign.new", "surge.new", "group.made"];

export async function webhooksPage() {
  const [list, told] = [el("div"), el("div")];
  let [listed, changes] = [[], 0];
  /** A cell that follows its webhook's delivery. The rest of a row stays, with whatever is open in it. */
  const following = (show) => ({ id }) => live("span", () => listed.filter((each) => each.id === id).map(show), true);
  async function follow() {
    const [before, webhooks] = [changes, await get("webhooks")];
    if (before !== changes) return;
    listed = webhooks;
    redrawLive();
  }
  function draw(webhooks) {
    [listed, changes] = [webhooks, changes + 1];
    const remove = ({ id }) => askingAction(() => "Remove", () => "Its unsent events will be dropped. Remove it?", () => send("DELETE", `webhooks/${id}`).then(draw));
    const columns = [
      ["Webhook", ({ id, by }) => [id, el("small", "by ", said(by))], "id"],
      ["Receiver", ({ url, format }) => [el("details", el("summary", said(URL.parse(url)?.host ?? "URL")), el("div.text", said(url))), el("small", format)], "half"],
      ["Events", ({ events }) => events.join(", ")],
      ["Waiting", following(({ waiting }) => count(waiting)), "number"],
      ["Trouble", following(trouble)],
      ["", (webhook) => [action("Change", () => fillForm(webhook), "button.plain"), " ", remove(webhook)], "tight"],
    ];
    fill(list, webhooks.length ? table(columns, webhooks) : el("p", "There is no webhook."));
    const added = webhooks.find((each) => "secret" in each);
    fill(told, added && el("p.callout.good", { role: "status" }, `Webhook ${added.id} is saved. Its calls are signed with the secret `, el("code", added.secret)));
  }
  const tick = (value) => el("label.check", el("input", { type: "checkbox", name: "events", value, defaultChecked: USUAL.includes(value) }), value);
  const fields = [
    field("URL", el("input", { name: "url", type: "url", required: true, oninput: showItsOptions })),
    field("Format", choice("format", ["json", "slack", "discord"])),
    el("div.ticked", EVENTS.map(tick)),
    field("The console's address for links, if it is not a node's own", el("input", { name: "console", type: "url" })),
  ];
  async function add(values, holder) {
    const events = new FormData(holder).getAll("events");
    if (!events.length) throw new Error("Tick at least one event.");
    const options = Object.entries({ ...values, events }).filter(([name]) => touched.has(name)); // the node keeps the others
    draw(await send("POST", "webhooks", { ...Object.fromEntries(options), url: values.url, id: changed }));
    clearForm();
  }
  const [entry, purpose] = [form("Save the webhook", fields, add), el("p")];
  const touched = new Set();
  let changed;
  entry.addEventListener("input", ({ target }) => touched.add(target.name));
  function showOptions({ format, console, events } = { format: "json", console: "", events: USUAL }) {
    for (const [name, value] of Object.entries({ format, console })) if (!touched.has(name)) entry.elements[name].value = value;
    if (!touched.has("events")) for (const box of entry.elements.events) box.checked = events.includes(box.value);
  }
  /** A URL that is there already changes its webhook. */
  function showItsOptions({ target }) {
    if (!changed) showOptions(listed.find(({ url }) => url === target.value));
  }
  function clearForm() {
    changed = undefined;
    touched.clear();
    entry.reset();
    fill(purpose);
  }
  function fillForm(webhook) {
    clearForm();
    changed = webhook.id;
    fill(purpose, `This changes webhook ${changed}. `, action("Add another instead", clearForm, "button.plain"));
    entry.elements.url.value = webhook.url;
    showOptions(webhook);
    entry.elements.format.focus();
  }
  draw(await get("webhooks"));
  whileShown(list, follow);
  return [el("h1", "Webhooks"), list, told, section("Add or change a webhook", el("div.narrow.undrafted", purpose, entry))];
}

const trouble = ({ trouble: why, paused_until: until, expired }) => [
  why && said(why),
  until && el("small", `It asked for a pause until ${moment(until)}.`),
  expired > 0 && el("small", `${count(expired)} expired unsent.`),
];
