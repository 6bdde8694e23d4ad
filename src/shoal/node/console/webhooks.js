// Webhooks: where events go, and how their delivery is getting on.

import { get, send } from "./api.js";
import { action, askingAction, choice, el, field, fill, form, said, section, table } from "./dom.js";
import { count, moment } from "./format.js";

const USUAL = ["group.new", "group.changed", "group.returned"];
const EVENTS = [...USUAL, "group.grown", "verdict.given", "verdict.withdrawn", "watch.matched", "campaign.new"];

export async function webhooksPage() {
  const [list, told] = [el("div"), el("div")];
  function draw(webhooks) {
    const remove = ({ id }) => askingAction(() => "Remove", () => "Its unsent events will be dropped. Remove it?", () => send("DELETE", `webhooks/${id}`).then(draw));
    const columns = [
      ["Webhook", ({ id, by }) => [id, el("small", "by ", said(by))], "id"],
      ["Receiver", ({ url, format }) => [el("details", el("summary", said(URL.parse(url)?.host ?? "URL")), el("div.text", said(url))), el("small", format)], "half"],
      ["Events", ({ events }) => events.join(", ")],
      ["Waiting", ({ waiting }) => count(waiting), "number"],
      ["Trouble", trouble],
      ["", (webhook) => [action("Change", () => fillForm(webhook), "button.plain"), " ", remove(webhook)], "tight"],
    ];
    fill(list, webhooks.length ? table(columns, webhooks) : el("p", "There is no webhook."));
    const added = webhooks.find((each) => "secret" in each);
    const secret = added?.secret ? ["Its calls are signed with the secret ", el("code", added.secret)] : "Its calls are not signed until it is added again after the upgrade is finished.";
    fill(told, added && el("p.callout.good", { role: "status" }, `Webhook ${added.id} is saved. `, secret));
  }
  const tick = (value) => el("label.check", el("input", { type: "checkbox", name: "events", value, defaultChecked: USUAL.includes(value) }), value);
  const fields = [
    field("URL", el("input", { name: "url", type: "url", required: true })),
    field("Format", choice("format", ["json", "slack", "discord"])),
    el("div.ticked", EVENTS.map(tick)),
    field("The console's address for links, if it is not a node's own", el("input", { name: "console", type: "url" })),
  ];
  async function add(values, holder) {
    const events = new FormData(holder).getAll("events");
    if (!events.length) throw new Error("Tick at least one event.");
    draw(await send("POST", "webhooks", { ...values, events, id: changed }));
    clearForm();
  }
  const [entry, purpose] = [form("Save the webhook", fields, add), el("p")];
  let changed;
  function clearForm() {
    changed = undefined;
    entry.reset();
    fill(purpose);
  }
  function fillForm(webhook) {
    changed = webhook.id;
    fill(purpose, `This changes webhook ${changed}. `, action("Add another instead", clearForm, "button.plain"));
    for (const name of ["url", "format", "console"]) entry.elements[name].value = webhook[name];
    for (const box of entry.elements.events) box.checked = webhook.events.includes(box.value);
    entry.elements.format.focus();
  }
  draw(await get("webhooks"));
  return [el("h1", "Webhooks"), list, told, section("Add or change a webhook", el("div.narrow.undrafted", purpose, entry))];
}

const trouble = ({ trouble: why, paused_until: until, expired }) => [
  why && said(why),
  until && el("small", `It asked for a pause until ${moment(until)}.`),
  expired > 0 && el("small", `${count(expired)} expired unsent.`),
];
