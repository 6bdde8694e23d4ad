"""Microseconds on one core to parse a line, and to put a message into a table.

python -m benchmarks.reading FILE
"""

import argparse
import time
from itertools import islice

from shoal.records.parse import parse
from shoal.records.readers.files import chunks
from shoal.records.record import MESSAGE_PREFIXES
from shoal.records.table import Table

REQUEST_BYTES = 1 << 17
WINDOW_MESSAGES = 19_000
MOST_REQUESTS = 400


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    bodies = [chunk.body for chunk in islice(chunks(parser.parse_args().file, REQUEST_BYTES), MOST_REQUESTS)]
    records = [record for body in bodies for record in parse(body).records]
    messages = [record for record in records if record.startswith(MESSAGE_PREFIXES)]
    firsts = range(0, len(messages), WINDOW_MESSAGES)
    windows = [b"".join(sorted(messages[first : first + WINDOW_MESSAGES])) for first in firsts]

    start = time.process_time()
    for body in bodies:
        parse(body)
    parsed = time.process_time()
    tables = list(map(Table.of_blob, windows))
    tabled = time.process_time()
    print(
        f"parse {(parsed - start) / len(records) * 1e6:.2f} us a line; "
        f"table {(tabled - parsed) / len(messages) * 1e6:.2f} us "
        f"and {sum(table.nbytes for table in tables) / len(messages):.0f} bytes a message"
    )


if __name__ == "__main__":
    main()
