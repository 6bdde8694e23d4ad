"""Chooses the nodes that go on, from which links work. No I/O.

Nodes that can reach each other, if only through others, are a side, and the largest side goes on. A node that reaches
both parts of a split joins them into one side, though the two cannot work together. So within the side, one end of
each bad link is left out too, and always from the smaller part.
"""

from collections.abc import Collection, Iterator, Mapping, Set

from shoal.windows.settings import QUORUM

Graph = Mapping[str, Collection[str]]


class Sides:
    def __init__(self, peers: Graph, silent: Graph) -> None:
        """`peers` has whom each node always probes, in ring order. `silent` has whom each that answered did not hear.

        A link is bad if either end says so. One of which nobody has spoken is taken to work.
        """
        self._seats, self._answered = {name: seat for seat, name in enumerate(peers)}, silent.keys()
        self._good, self._bad = ({name: set[str]() for name in peers} for _ in range(2))
        for name, its_peers in peers.items():
            unheard = peers.keys() & silent.get(name, ())
            for peer in unheard.union(its_peers):
                links = self._bad if peer in unheard else self._good
                links[name].add(peer)
                links[peer].add(name)
        for name, bad in self._bad.items():
            self._good[name] -= bad
        self.heard = {peer for name in silent for peer in set(peers[name]).difference(silent[name])}
        self._dead = {name for name, bad in self._bad.items() if bad} - self.heard - self._answered

    def chosen(self, present: Set[str], unfit: Set[str], may_keep_bad_links: bool) -> set[str] | None:
        """The nodes that go on. None if no two can, since a node that hears nobody is probably the one at fault.

        Those that are `present` keep their places against the others, unless that leaves no majority. Another comes
        back only if it has answered. The `unfit` are left out only while a majority remains.
        """
        alive = (self._answered | present) - self._dead
        if may_keep_bad_links and not unfit and len(alive) == len(self._seats) and self._has_only_lone_bad_links():
            return alive
        kept = self._best_of(alive - unfit, present)
        if unfit and not self.is_majority(kept):
            kept = self._best_of(alive, present)
        return kept if len(kept) >= min(QUORUM, len(self._seats)) else None

    def is_majority(self, names: Collection[str]) -> bool:
        return 2 * len(names) > len(self._seats)

    def _has_only_lone_bad_links(self) -> bool:
        """Calls can go round such a link, and each crew still has two members that reach each other."""
        return all(len(bad) <= 1 and len(bad) <= len(self._good[name]) for name, bad in self._bad.items())

    def _best_of(self, names: Set[str], present: Set[str]) -> set[str]:
        """Of two equal sides, the one with more nodes present goes on, and else the one with the first seat."""
        sides = (side for side in self._connected(names, self._good) if not side.isdisjoint(self._answered))
        side = max(sides, key=lambda each: (len(each), len(each & present)), default=set[str]())
        kept = self._without_bad_links(side, present)
        return kept if self.is_majority(kept) else max(kept, self._without_bad_links(side, side), key=len)

    def _without_bad_links(self, side: Set[str], first: Set[str]) -> set[str]:
        """The nodes with bad links fall into parts, once those that reach everybody are taken away.

        Two are of one part if their link works and no third node reaches only one of them. So a split that a few links
        still cross is seen for what it is.
        """
        bad, good = {name: links for name in side if (links := self._bad[name] & side)}, self._good

        def are_alike(one: str, other: str) -> bool:
            return other in bad and bad[one].isdisjoint(good[other]) and bad[other].isdisjoint(good[one])

        alike = {name: {other for other in good[name] if are_alike(name, other)} for name in bad}
        parts = sorted(
            self._connected(bad.keys(), alike), key=lambda part: (-len(part), sum(len(bad[n]) for n in part))
        )
        part_of = {name: number for number, part in enumerate(parts) for name in part}

        def rank(name: str) -> tuple[int, ...]:
            return name not in first, name not in self._answered, part_of[name], len(bad[name]), self._seats[name]

        kept = set(side).difference(bad)
        for name in sorted(bad, key=rank):
            if kept.isdisjoint(bad[name]):
                kept.add(name)
        return max(self._connected(kept, good), key=len, default=kept)

    def _connected(self, names: Set[str], links: Graph) -> Iterator[set[str]]:
        """The groups that the links among these nodes make, in the order of their first seats."""
        rest = set(names)
        for start in self._seats:
            if start in rest:
                group, edge = set[str](), {start}
                while edge:
                    group |= edge
                    rest -= edge
                    edge = set[str]().union(*(links[name] for name in edge)) & rest
                yield group
