// The small timeline of the ranking, and the plot of a group's members against time.

import { el, named, spelled } from "./dom.js";
import { clock, count, moment } from "./format.js";

const [STRONG, FAINT] = ["#0b6e99", "#b4bdc6"];
const [MOST_ROWS, MOST_LABELLED, TICKS] = [140, 20, 6];

export function sparkline(timeline, { from, to }) {
  if (!timeline) return null;
  const canvas = el("canvas.sparkline", { width: 240, height: 48, role: "img", ariaLabel: "Activity over the range" });
  const [pen, scale, most] = [canvas.getContext("2d"), canvas.width / (to - from), Math.max(...timeline.counts)];
  pen.fillStyle = STRONG;
  timeline.counts.forEach((messages, bin) => {
    const [x, height] = [(timeline.start - from + bin * timeline.bin_s) * scale, Math.ceil((48 * messages) / most)];
    pen.fillRect(x, 48 - height, Math.max(timeline.bin_s * scale - 2, 1), height);
  });
  return canvas;
}

/** A row for each member. In a large group, neighbours share a row, which is darker the more of them spoke. */
export function membersPlot(evidence) {
  const { members, from, to, bin_s: binS } = evidence;
  const [width, height] = [Math.ceil((to - from) / binS), Math.min(members.length, MOST_ROWS)];
  const hasKeywords = evidence.keywords.length > 0;
  const rows = Array.from({ length: height }, () => []);
  members.forEach((member, place) => rows[Math.floor((place * height) / members.length)].push(member));

  const canvas = el("canvas", { width, height, role: "img", ariaLabel: "When each member spoke" });
  canvas.style.height = `${height <= MOST_LABELLED ? 16 * height : Math.floor(336 / height) * height}px`;
  canvas.getContext("2d").drawImage(layer(width, rows, "other_bins", hasKeywords ? FAINT : STRONG), 0, 0);
  canvas.getContext("2d").drawImage(layer(width, rows, "keyword_bins", STRONG), 0, 0);
  canvas.onmousemove = ({ offsetX, offsetY }) => {
    const row = rows[Math.floor((offsetY / canvas.clientHeight) * height)] ?? [];
    const time = clock(from + Math.floor((offsetX / canvas.clientWidth) * width) * binS);
    canvas.title = `${time} · ${spelled(row.map((member) => member.name).slice(0, 5).join(", "))}`;
  };

  const names = height <= MOST_LABELLED && members.map((member) => el("div", named(member.name)));
  const label = to - from > 86400 ? moment : clock;
  const ticks = Array.from({ length: TICKS + 1 }, (_, i) => el("span", label(from + (i * width * binS) / TICKS)));
  const sharing = members.length > height ? `about ${count(members.length / height)} members` : "one member";
  return el(
    "figure.plot",
    el("div.names", names),
    canvas,
    el("div.ticks", ticks),
    el(
      "figcaption.legend",
      el("span", el("i.cell.strong"), hasKeywords ? "with the group's keywords" : "messages"),
      hasKeywords && el("span", el("i.cell.faint"), "other messages"),
      el("span", `A row is ${sharing}, and a column ${count(binS)} s.`),
    ),
  );
}

/** A pixel for each row and bin, as opaque as the square root of the share of the row that spoke. */
function layer(width, rows, kind, colour) {
  const pen = el("canvas", { width, height: rows.length }).getContext("2d");
  const pixels = pen.createImageData(width, rows.length);
  rows.forEach((members, y) => {
    const speakers = new Uint32Array(width);
    for (const member of members) for (const bin of member[kind]) speakers[bin] += 1;
    speakers.forEach((number, x) => (pixels.data[4 * (y * width + x) + 3] = 255 * Math.sqrt(number / members.length)));
  });
  pen.putImageData(pixels, 0, 0);
  pen.globalCompositeOperation = "source-in";
  pen.fillStyle = colour;
  pen.fillRect(0, 0, width, rows.length);
  return pen.canvas;
}

export function bar(share, kind) {
  const filled = el(`i.${kind}`);
  filled.style.width = `${100 * share}%`;
  return el("span.bar", filled);
}
