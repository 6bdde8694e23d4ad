// A draft refers to what the cluster showed only by digests. So what has been erased there cannot come back from it.

const WORD = /[\p{L}\p{M}\p{N}_]+/gu;
const REFERENCE = /\n(\w+)\n/g; // a field of one line never has a line feed

/** FNV-1a, since browsers give a page without TLS no hash of their own. */
export function digest(text) {
  const step = (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return new TextEncoder().encode(text).reduce(step, 0xcbf29ce484222325n).toString(36);
}

/** How to store and restore a field that may have words of the cluster's `texts`. */
export function quoting(texts) {
  const known = new Map(texts.join(" ").match(WORD)?.map((word) => [digest(word), word]));
  return {
    toDraft: (value) => value.replace(WORD, (word) => (known.has(digest(word)) ? `\n${digest(word)}\n` : word)),
    fromDraft: (value) => value.replace(REFERENCE, (_, key) => known.get(key) ?? "[erased]"),
  };
}
