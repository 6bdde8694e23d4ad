// What the console's words mean.

import { el } from "./dom.js";

export const PATTERNS = {
  lockstep: "The members say the same things at the same moments, time after time.",
  steady: "The members keep saying the same things, over a long stretch.",
  flood: "Many accounts say the same thing, in one short stretch or once each.",
  timing: "The members speak at the same moments, or go from room to room together, with no words in common.",
  conversation: "People who talk with each other about one subject. This is not an accusation.",
  made: "An analyst chose these members. The detector has not reported them.",
};

const TERMS = {
  Score: "How unlikely the group is by chance, in powers of ten. It measures the evidence, not the harm.",
  Keywords: "Words, links and emoji that the members use far more than everyone else.",
  ...PATTERNS,
  "new, continuing, returning": "In no earlier result; in the one before; or back after a gap.",
  changed: "The group was ruled benign, but now has mostly other keywords or links to another site. It needs a new verdict.",
  partial: "The group has a verdict, and also members who were not shown when it was given. It does not cover them.",
  open: "The group waits for an analyst. It has no verdict, or has new members, a new link or a new script since it was ruled on.",
  Claim: "Says that you are working on a group. It ends with a verdict, when you release it, or after 12 hours.",
  Growth: "Members who joined, less those who left, since the group was last seen. A new group has grown by its size.",
  Version: "One published result. A reissue is a later version of the same range, with records that came late.",
  "Window, lane": "A window is one lane, an even share of the users, for one slot of time. Once sealed, it never changes.",
  Relay: "A chat server that reports messages. A silent one sent nothing for a slot, as in a netsplit. One that is behind had not delivered all of the range.",
};

export function terms() {
  const entries = Object.entries(TERMS).map(([term, meaning]) => [el("dt", term), el("dd", meaning)]);
  return el("details", el("summary", "What the terms mean"), el("dl", entries));
}
