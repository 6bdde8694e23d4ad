# One crashed child ended its node

A model that tested stress sent signals to random children. When one was making a checkpoint of aliases, its node exited, since any error of a duty did that.

Every duty now runs under [one supervisor](../supervised-duties.md), and a reader whose checkpoint cannot be made reads the aliases without it.

`tests/node/test_failing_duties.py` fails each duty in turn, and crashes children at random under load.
