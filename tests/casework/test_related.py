import pytest
from msgspec.structs import replace

from shoal.casework.queue.related import MOST_RELATED, Relations
from shoal.detector.findings import Group, KeywordRate
from shoal.refresh.groups.record import GroupSummary, RulingSummary
from tests.refresh.test_group_records import result_of


def group(first_seen, text, verdict=None, background=0.0):
    rates = [KeywordRate(word, 1.0, background) for word in text.split()]
    found = Group(members=[], keywords=text.split(), rooms=[], score=1, rates=rates)
    summary = GroupSummary(f"g-{first_seen}", first_seen).showing(found, result_of(1, 1, []))
    return replace(summary, ruling=verdict and RulingSummary(verdict, "admin", 0, 0, 0, 0))


def related(*groups):
    """To the last of them."""
    return Relations(groups, groups[-1:], 1).of(groups[-1])


@pytest.mark.parametrize(
    ("earlier", "later", "shared"),
    [
        ("free coins evil.example/a", "hot tips evil.example/a", (["evil.example/a"], ["evil.example"], False)),
        ("free coins evil.example/a", "hot tips evil.example/b", ([], ["evil.example"], False)),
        ("claim free bonus coins now", "claim free b0nus c0ins today", ([], [], True)),
        ("free coins t.me/scam", "hot tips t.me/scam", (["t.me/scam"], [], False)),
        ("free coins t.me/scam", "hot tips t.me/club", None),
        ("free coins m.youtube.com/a", "hot tips m.youtube.com/b", None),
        ("free coins", "free coins", None),
        ("join us now for chess rook pawn", "join us now to win big prizes", None),
        ("", "", None),
    ],
)
def test_what_relates_two_groups(earlier, later, shared):
    found = related(group(1, earlier), group(2, later))
    assert [(each.links, each.sites, each.script) for each in found] == ([shared] if shared else [])
    assert not related(group(2, later), group(1, earlier))


def test_a_link_that_everybody_posts_and_a_site_of_harmless_crowds_relate_nobody():
    assert not related(*(group(at, "chat.example/rules", background=0.02) for at in (1, 2)))
    assert not related(*(group(at, f"news.example/{at}", "benign") for at in (1, 2)), group(3, "news.example/3"))


def test_a_verdict_is_found_among_thousands_of_crews_of_one_campaign():
    crews = [group(at, f"evil.example/{at}", "coordinated" if at == 1500 else None) for at in range(1, 3000)]
    first, *rest = related(*crews)
    assert (first.id, first.verdict, len(rest)) == ("g-1500", "coordinated", MOST_RELATED - 1)
