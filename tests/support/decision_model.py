"""Who is covered by what, after some acts of analysts.

It knows no names, numbers or covers. It reads the whole history once for each person.

A verdict may `take` the `shown` as newcomers, `drop` those who are `out`, or be told to `take back` them all.
A person's place in a verdict is "in", "out", "new" while they are a newcomer, "let go" after that, or None.
"""

from collections import defaultdict
from typing import NamedTuple

COVERED = "in", "new"


class Act(NamedTuple):
    kind: str
    group: str = ""
    verdict: str = ""
    shown: frozenset = frozenset()
    out: frozenset = frozenset()
    included: frozenset = frozenset()
    takes_in: bool = False


def story(person, history):
    """Each group's standing verdict with the person's place in it, and whether they are spared."""
    places, is_spared = defaultdict(list), False

    def leave(groups):
        for group in groups:
            places[group][-1:] = [
                (verdict, None if place in COVERED else place) for verdict, place in places[group][-1:]
            ]

    for act in history:
        stack = places[act.group]
        if act.kind == "give":
            place = stack[-1][1] if stack and stack[-1][0] == act.verdict else None
            if person in act.included:
                is_spared, place = False, None if place == "out" else place
            if person in act.out and act.verdict == "coordinated":
                is_spared, place = True, None
                leave(places.keys() - {act.group})
            elif person in act.out:
                place = "out"
            elif person in act.shown and not is_spared:
                place = "out" if place == "out" else "in"
            stack.append((act.verdict, place))
        elif act.kind == "take" and person in act.shown:
            assert stack[-1] == ("coordinated", None) and not is_spared, f"{person} must not be taken in"
            stack[-1] = "coordinated", "new"
        elif act.kind in ("drop", "take back") and stack[-1:] == [("coordinated", "new")]:
            if act.kind == "take back" or person in act.out:
                stack[-1] = "coordinated", "let go"
        elif act.kind == "withdraw":
            stack.clear()
        elif act.kind == "undo":
            undone = stack.pop()
            if stack[-1][1] == "new" and not is_spared and not (undone[0] == "coordinated" and undone[1] in COVERED):
                stack[-1] = "coordinated", "let go"
            is_as_before = undone == stack[-1]  # a release leaves somebody in a verdict that bans nobody
            leave([act.group] * (is_spared and not is_as_before))
        elif act.kind == "release" and person in act.out:
            is_spared = True
            leave([group for group, each in places.items() if each and each[-1][0] == "coordinated"])
    return {group: stack[-1] for group, stack in places.items() if stack}, is_spared


def covers_of(history, people):
    covers = {group: (verdict, set()) for group, (verdict, _) in story(None, history)[0].items()}
    for person in people:
        for group, (_, place) in story(person, history)[0].items():
            covers[group][1].update([person] * (place in COVERED))
    return covers


def banned_in(covers):
    return set().union(*(people for verdict, people in covers.values() if verdict == "coordinated"))
