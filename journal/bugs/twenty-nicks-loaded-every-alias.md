# A member with twenty nicks made a node load every alias

A model that tested stress found it. After twelve links of a chain, a node asked every lane for all its aliases, at 800 bytes each. With 900,000 it exited. The duty that notes freed names
also fetched every new alias of the cluster in each period.

Asking link by link would be bounded, but a chain may have thousands. So the node now fetches only pairs of hashes, up to a bound, follows the chain in those, and asks for all its names at once.
That is only a guess, so a lane that is cut short or silent costs rounds and never an alias. Freed names are picked by their hashes too. The nodes peaked at 283 MiB.

`tests/refresh/test_alias_search.py` shows it.
