// Asks for the groups in any sealed range, or inside some rooms.

import { get } from "./api.js";
import { address, el, field, form, unspelled } from "./dom.js";
import { duration, iso, moment, typedTime } from "./format.js";

export async function queryPage() {
  const { closed_through: closed, settings } = await get("status");
  const applying = settings.earlier_timings.find((earlier) => closed <= earlier.until) ?? settings;
  const time = (name, at) => el("input", { name, type: "datetime-local", step: 1, required: true, value: iso(at) });
  const fields = [
    field("From (UTC)", time("from", Math.max(closed - applying.horizon_s, 0))),
    field("To (UTC)", time("to", closed)),
    field("Rooms, with commas or on lines of their own; none means all", el("textarea", { name: "rooms", rows: 3 })),
    el("label.check", el("input", { name: "missing", type: "checkbox" }), "Answer even if windows are missing"),
  ];
  const kept = duration(applying.retain_s);
  const limits = `Windows are closed through ${moment(closed)}, and messages are kept for ${kept}.`;
  return [el("h1", "Query"), el("p.note", limits), el("section.narrow", form("Run the query", fields, run))];
}

/** A name that holds a comma goes in double quotes. */
function roomsIn(text) {
  const pieces = text.match(/[ \t]*"[^"\n]+"[ \t]*(?=[,\n]|$)|[^,\n]+/g)?.map((piece) => piece.trim()) ?? [];
  const rooms = pieces.flatMap((piece) => (/^"[^"]+"$/.test(piece) ? piece.slice(1, -1) : piece.split(/(?<=^#.*\S)\s+(?=#)/)));
  return rooms.map(unspelled);
}

/** It is asked here first, so that a refusal leaves the form as it was. The node keeps the answer. */
async function run({ from, to, rooms, missing }) {
  const [room, entry] = [roomsIn(rooms), history.state.entry];
  const source = { from: typedTime(from), to: typedTime(to), room, allow_missing: Boolean(missing) };
  await get("report", source);
  if (entry === history.state?.entry) location.hash = address("groups", source);
}
