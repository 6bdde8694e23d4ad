"""Generated chat in which a third of the words and names are not ASCII.

    python -m benchmarks.other_scripts generate --cluster D

This runs `shoal`, with each word respelt by its hash: in Cyrillic with a capital, in Chinese, in Devanagari with marks,
or with accents and an emoji. Half are sent as escapes. No two words become one, so counts and groups stay the same.
"""

import functools
import json
import string
import sys
import zlib

import numpy as np

from shoal.cli.main import main
from shoal.traffic.network import Network

LETTERS = string.ascii_lowercase
SCRIPTS = [
    str.maketrans(LETTERS, "абцдефгхийклмнопщрстувшжыз"),
    str.maketrans(LETTERS, "的一是不了人我在有他这中大来上国个到说们为子和你地出"),
    str.maketrans(LETTERS, "ाबचदेफगहिजकलमनोपखरसतुवषञयझ"),
    str.maketrans("aeiou", "àéîõü"),
]


@functools.lru_cache(1 << 20)
def respelt(word):
    if word.endswith(b":"):  # a name that is addressed
        return respelt(word[:-1]) + b":"
    draw, is_ascii = divmod(zlib.crc32(word), 3)
    if is_ascii or not word:
        return word
    draw, script = divmod(draw, len(SCRIPTS))
    text = word.decode().translate(SCRIPTS[script]).capitalize() + ("😀" if script == len(SCRIPTS) - 1 else "")
    return json.dumps(text, ensure_ascii=draw % 2)[1:-1].encode()


def respelt_line(line):
    """The generator ends a line with the user, and then the text or the other name."""
    if line is None:
        return None
    head, user, comma, key, colon, words, end = line.rsplit(b'"', 6)
    return b'"'.join((head, respelt(user), comma, key, colon, b" ".join(map(respelt, words.split(b" "))), end))


def in_other_scripts(make_records):
    def records(*arguments):
        made = make_records(*arguments)
        lines = np.array([respelt_line(line) for line in made.lines], object)
        witnessed, differ = lines.copy(), made.lines != made.witnessed_lines
        witnessed[differ] = np.array([respelt_line(line) for line in made.witnessed_lines[differ]], object)
        return made._replace(lines=lines, witnessed_lines=witnessed)

    return records


if __name__ == "__main__":
    Network._records = in_other_scripts(Network._records)
    sys.exit(main())
