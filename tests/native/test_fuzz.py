import os
import shutil
import subprocess
import sys
import sysconfig
import unicodedata
from pathlib import Path

import msgspec
import pytest

import shoal
from shoal.native import blobs
from shoal.records.folding import fold, starts_piece
from shoal.records.parse import LONGEST_TEXT, parse
from shoal.records.readers.layout import PADDING
from shoal.records.record import Message, decode, encode
from tests.native.fuzz import check_parsing

ROUNDS = os.environ.get("FUZZ_ROUNDS", "1500")


@pytest.mark.skipif(sys.platform != "linux", reason="the sanitizers are preloaded as on Linux")
def test_random_input_gets_the_plain_answers_under_the_sanitizers(tmp_path):
    package = shutil.copytree(Path(shoal.__file__).parent, tmp_path / "shoal", ignore=shutil.ignore_patterns("*.so"))
    flags = ["-O1", "-g", "-shared", "-fPIC", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    for source in (package / "native").glob("*.c"):
        subprocess.run(
            ["gcc", *flags, "-I", sysconfig.get_path("include"), source, "-o", source.with_suffix(".so")], check=True
        )
    environment = os.environ | {
        "LD_PRELOAD": subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip(),
        "ASAN_OPTIONS": "detect_leaks=0",  # Python itself frees little at its exit
        "PYTHONMALLOC": "malloc",
        "PYTHONPATH": f"{tmp_path}:{Path(__file__).parents[2]}",
    }
    fuzz = [sys.executable, "-m", "tests.native.fuzz", "--rounds", ROUNDS]
    assert "as in plain Python" in subprocess.check_output(fuzz, env=environment, text=True)


def test_memory_goes_back_to_the_allocator_that_gave_it():
    """With the sanitizers there is only one allocator, so they cannot tell."""
    fuzz = [sys.executable, "-m", "tests.native.fuzz", "--rounds", "200"]
    said = subprocess.check_output(fuzz, env=os.environ | {"PYTHONMALLOC": "debug"}, cwd=Path(__file__).parents[2])
    assert b"as in plain Python" in said


def test_no_piece_starts_with_a_character_that_composes_or_is_reordered():
    points = [chr(point) for point in range(0x20000) if not 0xD800 <= point < 0xE000]
    pairs = [each.split() for each in map(unicodedata.decomposition, points) if " " in each and "<" not in each]
    seconds = {chr(int(second, 16)) for _, second in pairs}
    assert len(seconds) > 50
    assert not any(map(starts_piece, seconds - {"\U00016d67"}))  # a letter that composes, but is newer than the folding
    assert not any(starts_piece(each) for each in points if unicodedata.combining(each))


def test_every_character_folds_in_a_name_as_it_does_in_python():
    names = [f"A{chr(point)}\u0301{chr(point)}" for point in range(0x20000) if not 0xD800 <= point < 0xE000]
    body = msgspec.json.Encoder().encode_lines([{"ts": 1, "user": name, "same_as": "x"} for name in names])
    assert [decode(record).user for record in parse(body).records] == [fold(name.strip(PADDING)) for name in names]


def test_long_strings_and_long_lists_get_wider_headers():
    texts = [letter * size for letter in "a😀" for size in (31, 32, 255, 256, 65535, 65536, LONGEST_TEXT)]
    lines = [{"id": "1", "ts": 1, "room": "", "user": "u", "text": text} for text in texts]
    long = check_parsing(msgspec.json.Encoder().encode_lines(lines)).records
    assert len(long) == len(texts)
    for count in (1, 2, 65535 - len(long), 65536 - len(long)):
        records = long + [encode(Message("u", str(number), 1.0, "", "")) for number in range(count)]
        assert blobs.listed(b"".join(records)) == msgspec.msgpack.encode(records)
        assert blobs.split(blobs.ordered(blobs.unlisted(msgspec.msgpack.encode(records * 2)))) == sorted(records)
