"""Late records do not expire uncounted because another window of their range cannot be read."""

from tests.refresh.test_failures import hours_pass, period, unreadable
from tests.simulation.history import counted_in
from tests.simulation.stage import WINDOW, perform
from tests.simulation.world import EPOCH


def test_they_are_kept_until_that_window_is_back_and_are_then_counted():
    async def script(stage):
        stage.blame(*stage.world.machines.values())
        await period(stage, 1, 1)
        with unreadable(lambda copy: copy.serial == WINDOW.slot):
            await period(stage, 2, 2)
            await hours_pass(stage, 5, 500, 1000, 1500)
            assert stage.history.page.kept.oldest <= WINDOW.slot
        await hours_pass(stage, 1501)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0", "r1"}

    perform(script, retain_s=20)
