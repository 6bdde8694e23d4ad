// The groups that are chosen in the queue. They are part of the form's draft, so its words stay with them.

import { el } from "./dom.js";
import { retype } from "./drafts.js";

const WORDS = ["verdict", "reason"];
const MOST_SHELVED = 10;

/** Words whose groups have all been unticked are shelved, and come back only when one of those is chosen first. */
export function batchOf(entry) {
  const [groups, shelved] = ["groups", "shelved"].map((name) => el("input", { name, type: "hidden", value: "[]" }));
  const reasons = el("input.words", { name: "shelved_reasons", type: "hidden" }); // a line each, so that an erased name can be masked
  const ids = () => JSON.parse(groups.value);
  const shelf = () => JSON.parse(shelved.value).map(({ ids, verdict }, at) => ({ ids, words: [verdict, reasons.value.split("\n")[at]] }));
  const store = (field, value) => retype(field, JSON.stringify(value));
  function shelve(batches) {
    store(shelved, batches.map(({ ids, words: [verdict] }) => ({ ids, verdict })));
    retype(reasons, batches.map(({ words: [, reason] }) => reason).join("\n"));
  }
  const write = (words) => WORDS.forEach((name, place) => retype(entry.elements[name], words?.[place] ?? ""));
  entry.dataset.about = "queue";
  entry.append(groups, shelved, reasons);

  function add(more) {
    const place = ids().length ? -1 : shelf().findLastIndex((each) => each.ids.some((id) => more.includes(id)));
    if (place >= 0) {
      write(shelf()[place].words);
      shelve(shelf().toSpliced(place, 1));
    }
    store(groups, [...new Set([...ids(), ...more])]);
  }
  function finish(done) {
    store(groups, ids().filter((id) => !done.includes(id)));
    if (!ids().length) write();
  }
  function remove(unticked) {
    const before = { ids: ids(), words: WORDS.map((name) => entry.elements[name].value) };
    finish(unticked);
    if (!ids().length && before.words.some(Boolean)) shelve([...shelf(), before].slice(-MOST_SHELVED));
  }
  return { ids, add, remove, finish };
}
