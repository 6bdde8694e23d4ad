// Shows how far a long query has come, from the lines that a node sends before its answer.

import { el, fill } from "./dom.js";
import { count } from "./format.js";

export const PROGRESS = "Shoal-Progress";
const NEWLINE = 10;

/** The answer itself, as the node would have given it with no such lines. */
export async function afterProgress(response) {
  const [reader, shown] = [response.body.getReader(), el("p.callout.progress")];
  document.querySelector("main").prepend(shown);
  try {
    for (let unread = new Uint8Array(); ; ) {
      const end = unread.indexOf(NEWLINE);
      if (end < 0) {
        const { value, done } = await reader.read();
        if (done) throw new Error("The answer ended before the query did.");
        unread = new Uint8Array(await new Blob([unread, value]).arrayBuffer());
        continue;
      }
      const { progress, status, headers } = JSON.parse(new TextDecoder().decode(unread.subarray(0, end)));
      unread = unread.subarray(end + 1);
      if (!progress) return new Response(await withTheRest(unread, reader), { status, headers });
      const { step, done, of, waiting } = progress;
      const bar = el("progress", { max: of, value: done, ariaLabel: "The query's progress" });
      const reached = `${step}: ${count(done)} of ${count(of)} stretches of the range`;
      fill(shown, [bar, ` The query is ${waiting ? `waiting for its turn, among ${count(waiting)}` : reached}.`]);
    }
  } finally {
    shown.remove();
  }
}

async function withTheRest(first, reader) {
  const pieces = [first];
  for (let piece; !(piece = await reader.read()).done; ) pieces.push(piece.value);
  return new Blob(pieces);
}
