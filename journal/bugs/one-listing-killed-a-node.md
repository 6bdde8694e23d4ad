# One listing killed a node

The testers of stress and of the core, both models, asked a node of 2 GiB for seven hours of messages. It answered 200, gave no line, and was
killed. A listing decodes a whole lane in the node's own process, and had no bound, though a query of that range got 400.

Cutting the range into pieces would have changed the answer, since copies are merged across the whole of it. So listings now share half of the
node's memory. One that would not fit alone gets 400, and one that does not fit just now gets 503. The seals give each lane's number of
messages. Long texts, and the messages of aliased names, which wait until the end, are known only by reading. A range that is anywhere near the
bound is therefore read once to be measured, so the refusal comes before the status. That costs such a listing a second pass.

A listing of 900,000 ordinary messages in one lane took 640 MiB, where the bound reckons 880.
`test_a_listing_that_would_not_fit_is_refused_before_its_first_line` shows it.
