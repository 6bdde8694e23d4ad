"""Rival forms of the collectives, patched in for the length of a job.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.collective_trials {sums,core,fans,keys,tokens,small} SEATS...
"""

import contextlib
import sys
from unittest.mock import patch

import msgspec
import numpy as np
import zstandard

from benchmarks import collectives
from shoal.analysis import codec, rounds, tree
from shoal.analysis.grid import Grid
from shoal.analysis.team import Team, add

pack, unpack = codec._pack_array, codec._unpack_array
mp = msgspec.msgpack


def patched(job, *patches):
    def run(team, data):
        branch = team._branch
        with contextlib.ExitStack() as stack:
            for target, name, value in patches:
                stack.enter_context(patch.object(target, name, value))
            team._branch = tree.Branch.of(Grid.of(team.size), team.root, team.seat)
            answer = job(team, data)
        team._branch = branch
        return answer

    return run


def whole_factor(total, used, team):
    own = np.arange(team.seat, len(total), team.size, dtype=np.uint64)
    return rounds._KeywordFactor(total[used], own, total[own])


def spread(used, rows):
    total = np.zeros((collectives.KEYWORDS, rows.shape[1]), np.float32)
    total[used] = rows
    return total


def dense_tree(used, rows, team):
    return whole_factor(team.sum(spread(used, rows)), used, team)


def sparse_tree(used, rows, team):
    def merge(parts):
        total = add([spread(*part) for part in parts])
        touched = np.unique(np.concatenate([theirs for theirs, _ in parts]))
        return touched.astype(np.uint16), total[touched]

    return whole_factor(team.combine((used, rows), merge, lambda total: spread(*total)), used, team)


def dense_scatter(used, rows, team, keyed=rounds._add_rows):
    factor = keyed(np.arange(collectives.KEYWORDS), spread(used, rows), team)
    return factor._replace(used_rows=factor.used_rows[used])


def heads_of(team):
    grid = Grid.of(team.size)
    heads = [grid.corner(team.root, column) for column in range(grid.width)]
    return grid, heads, heads[team.seat % grid.width]


def striped_up(team, array):
    """Each column of the grid adds up one stripe of the array: along the row, up the column, then to the root."""
    (grid, heads, head), hops, wire = heads_of(team), team._hops, team._wire
    stripe = add(wire.swap(hops._corners, np.array_split(array.ravel(), grid.width), hops._feeders))
    stripes = wire.share([head], stripe, hops._column if team.seat == head else [])
    stripes = wire.share([team.root] if stripes else [], add(stripes) if stripes else None, heads * team.is_root)
    return np.concatenate(stripes).reshape(array.shape) if team.is_root else None


def striped_down(team, value):
    (grid, heads, head), hops, wire = heads_of(team), team._hops, team._wire
    payload = codec.encode(value) if team.is_root else b""
    size = len(payload) // grid.width + 1
    pieces = [payload[at * size : (at + 1) * size] for at in range(grid.width)] * team.is_root
    pieces = wire.swap(heads * team.is_root, pieces, [team.root] * (team.seat == head))
    (piece,) = wire.share(hops._column if pieces else [], pieces[0] if pieces else None, [head])
    return codec.decode(b"".join(wire.share(hops._feeders, piece, hops._corners)))


def striped_core(down):
    def agree(sums, time, team, last):
        flat = striped_up(team, np.concatenate([np.float32(array).ravel() for array in sums]))
        step = None
        if team.is_root:
            arrays = np.split(flat, np.cumsum([array.size for array in sums[:-1]]))
            core, *rest = (array.reshape(like.shape) for array, like in zip(arrays, sums, strict=True))
            total = rounds._Sums(core, *(np.float64(array) for array in rest))
            step = rounds._solve(total, time, rounds.FAINT if last else rounds.ROUNDING)
        return rounds._Step(*down(team, step))

    return agree


def binomial(line, head, seat):
    start = line.index(head)
    order = [*line[start:], *line[:start]]
    place = order.index(seat)
    below = [place + (1 << bit) for bit in range(6) if not place or 1 << bit < place & -place]
    return tree.Branch(order[place & place - 1] if place else None, tuple(order[at] for at in below if at < len(order)))


def as_codec(to_wire, from_wire, applies):
    def packed(array):
        if not applies(array):
            return b"\0" + pack(array)
        return b"\1" + mp.encode([array.dtype.str, array.shape, to_wire(array.ravel())])

    def unpacked(data):
        if not data[0]:
            return unpack(data[1:])
        name, shape, body = mp.decode(data[1:])
        return from_wire(body, np.dtype(name)).reshape(shape)

    return (codec, "_pack_array", packed), (codec, "_unpack_array", unpacked)


def to_half(array):
    scale = float(np.abs(array).max()) / 32768 or 1.0
    return scale, (array / scale).astype(np.float16).tobytes()


def to_24_bits(array):
    return (array.view(np.uint32) + 128).view(np.uint8).reshape(-1, 4)[:, 1:].tobytes()


def from_24_bits(body, dtype):
    array = np.zeros((len(body) // 3, 4), np.uint8)
    array[:, 1:] = np.frombuffer(body, np.uint8).reshape(-1, 3)
    return array.view(dtype)


def large_floats(array):
    return array.dtype == np.float32 and array.size > 3000


def integers(array):
    return array.dtype.kind in "iu" and array.size > 64


def narrow(array):
    small = array.astype(np.result_type(np.min_scalar_type(array.min()), np.min_scalar_type(array.max())))
    return small.dtype.str, small.tobytes()


def widen(body, dtype):
    return np.frombuffer(body[1], body[0]).astype(dtype)


def with_deltas(to_wire, from_wire):
    def there(array):
        ordered = bool(array.itemsize == 8 and (array[1:] > array[:-1]).all())
        return ordered, to_wire(np.diff(array, prepend=array.dtype.type(0)) if ordered else array)

    def back(body, dtype):
        array = from_wire(body[1], dtype)
        return np.cumsum(array, dtype=dtype) if body[0] else array

    return as_codec(there, back, integers)


def escape(array):
    array = array.view(f"u{array.itemsize}")
    sample = array[:: len(array) // 64 + 1]
    width = min((1, 2, 4), key=lambda width: width + array.itemsize * np.mean(sample >= 256**width - 1))
    top = min(256**width - 1, np.iinfo(array.dtype).max)
    large = np.compress(array >= top, array)
    return width, np.minimum(array, top).astype(f"u{width}").tobytes(), narrow(large) if len(large) else None


def unescape(body, dtype):
    small = np.frombuffer(body[1], f"u{body[0]}")
    array = small.astype(dtype)
    if body[2]:
        array[np.flatnonzero(small == 256 ** body[0] - 1)] = widen(body[2], dtype)
    return array


def planes(level):
    compressor, decompressor = zstandard.ZstdCompressor(level), zstandard.ZstdDecompressor()

    def there(array):
        width = (int(array.view(f"u{array.itemsize}").max()).bit_length() + 7) // 8 or 1
        columns = array.view(np.uint8).reshape(len(array), -1)
        return [compressor.compress(np.ascontiguousarray(columns[:, at])) for at in range(width)]

    def back(body, dtype):
        columns = [np.frombuffer(decompressor.decompress(plane), np.uint8) for plane in body]
        array = np.zeros((len(columns[0]), dtype.itemsize), np.uint8)
        for at, column in enumerate(columns):
            array[:, at] = column
        return array.view(dtype).ravel()

    return with_deltas(there, back)


def token_load(seats):
    """The detector's largest keyed sum: a word, a room and a bin for each token, and a byte in answer."""

    def tokens(seat):
        rng = np.random.default_rng(seat)
        word, room = (np.exp(rng.uniform(np.log(3), np.log(top), 700_000)).astype(np.uint64) for top in (1e6, 4e4))
        word, room = (ranks * np.uint64(0xD6E8FEB86659FD93) for ranks in (np.sort(word), room * (word > 300)))
        keys = (word ^ word << 29) >> 28 << 28 | room >> 46 << 10 | rng.integers(0, 30, len(word), np.uint64) << 2
        return keys, np.ones(len(keys), np.uint8)

    return tokens, lambda _: "unchecked"


def marks(team, tokens):
    team.keyed(*tokens, lambda _, totals: np.uint8(totals > 20), 28)


def fans(job):
    jobs = {f"fan-in {fan}": patched(job, (tree, "FAN_IN", fan)) for fan in (2, 3, 4, 6, 32)}
    return jobs | {"binomial": patched(job, (tree, "_within", binomial))}


def tree_sums(floats):
    jobs = fans(lambda team, _: (team.sum(np.ones(floats, np.float32)) == team.size).all())
    return jobs, lambda _: (int, lambda checks: "right" if all(checks) else "WRONG")


def one_sum_a_sweep(shard, start, sweeps):
    """The fit when keywords move against the last sweep's core, so that a sweep's two sums could travel together."""
    keywords, weights, time = np.linalg.qr(start.keywords[shard.used])[0], start.weights, start.time
    for _ in range(sweeps):
        scores = shard.scores(keywords, weights)
        said = shard.said_by(scores)
        sums = rounds._Sums(shard.core(keywords, said), rounds.gram(scores), rounds.gram(keywords), shard.energy)
        step = rounds._solve(sums, time, rounds.ROUNDING)
        moved, time = np.linalg.qr(shard.keyword_rows(said, weights))[0], step.time
        keywords, weights = moved, moved.T @ keywords @ step.keyword_mix @ np.tensordot(time, step.core.T, 1)
        weights = np.float32(weights @ rounds._whitening(rounds.gram(weights.reshape(-1, weights.shape[2]))))
    return step.fit


def packings(job):
    return {
        "raw": job,
        "narrowed": patched(job, *as_codec(narrow, widen, integers)),
        "deltas, escapes": patched(job, *with_deltas(escape, unescape)),
        "deltas, zstd 1": patched(job, *planes(1)),
        "deltas, zstd -1": patched(job, *planes(-1)),
    }


def trials(name):
    tucker, load = collectives.tucker, collectives.tucker_load
    from_half = lambda body, dtype: np.frombuffer(body[1], np.float16).astype(dtype) * body[0]  # noqa: E731
    if name == "sums":
        return {
            "keyed rows": tucker,
            "dense tree": patched(tucker, (rounds, "_add_rows", dense_tree)),
            "sparse tree": patched(tucker, (rounds, "_add_rows", sparse_tree)),
            "dense reduce-scatter": patched(tucker, (rounds, "_add_rows", dense_scatter)),
        }, load
    if name == "core":
        return {
            "keyed rows": tucker,
            "core striped up": patched(tucker, (rounds, "_agree", striped_core(Team.broadcast))),
            "core striped both ways": patched(tucker, (rounds, "_agree", striped_core(striped_down))),
            "float16": patched(tucker, *as_codec(to_half, from_half, large_floats)),
            "24-bit floats": patched(tucker, *as_codec(to_24_bits, from_24_bits, large_floats)),
        }, load
    return {
        "fans": tree_sums(75_000),
        "small": tree_sums(1),
        "keys": (packings(collectives.keyed), collectives.keyed_load),
        "tokens": (packings(marks), token_load),
    }[name]


if __name__ == "__main__":
    for seats in sys.argv[2:]:
        collectives.compare(*trials(sys.argv[1]), int(seats), cores=7)
