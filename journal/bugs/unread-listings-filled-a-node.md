# Listings that nobody read filled a node

The tester of stress, a model, began 48 listings of messages and stopped reading. Each held 48 MiB for ever, since listings had no bound on
their number or their time.

A node now gives four at once, and a fifth gets 503. A reader that takes less than 64 KiB in a minute is cut off, with a broken body. Any
other error after the status has gone out breaks the body too, and the first lane is read before the status is sent.
`test_listings_that_are_not_read_are_few_and_are_cut_off` shows it.
