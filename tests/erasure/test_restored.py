"""An erasure that a restore brings along takes the person as the backup knows them."""

from tests.cluster.test_backup import restored
from tests.erasure.test_finding import much_later, publish, rename
from tests.support.cluster import rig, shoal
from tests.support.scripted import END, START, sighting


def test_it_follows_aliases_that_had_expired_when_it_was_made_but_not_those_of_an_earlier_holder(tmp_path):
    aliases = [{"ts": START + 100, "user": "ann_away", "same_as": "ann"}, *rename(START + 100, "bob", "bobby")]
    aliases += rename(START + 100, "guest", "cy")
    said = [sighting(user, START + 50, user) for user in ("ann", "bob", "dee")]
    said += [sighting(user, START + 200, user) for user in ("ann_away", "bobby", "cy")]
    with rig(1, clock=START, retain_s=1800) as old:
        publish(old, START, [*aliases, *said])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        much_later(old, START + 7200, "guest")
        for name in ("ann", "bobby", "guest"):
            shoal("erase", name, "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 3) as new:
        assert sorted(each["id"] for each in new.messages(START, END)) == ["cy", "dee"]
