"""The detection floor's benchmark, on a network too small for its largest groups."""

from concurrent.futures import ThreadPoolExecutor

from benchmarks.accuracy import floor, run_floor


def test_a_small_network_gets_the_sizes_that_fit(capsys):
    with ThreadPoolExecutor(1) as pool:
        floor(pool, range(1), users=150)
    lines = capsys.readouterr().out.splitlines()
    assert lines[0] == "| Found in 1 runs, by members | 4 | 5 | 6 |"
    assert "| 6 turns, rare words | 0 | 1 | 1 |" in lines


def test_faint_moments_are_found_though_noise_ranks_above_them(seed):
    found, false = run_floor(size=20, seed=302 + seed, users=10_000)
    assert "7 moments of 3 s, no keyword" in found
    assert not false
