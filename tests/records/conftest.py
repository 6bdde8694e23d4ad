import pytest

from shoal.records.parse import parse
from shoal.records.readers.files import chunks
from shoal.records.readers.layout import Layout
from shoal.records.record import decode


@pytest.fixture
def notes():
    return []


@pytest.fixture
def read(tmp_path, notes):
    """The records of a file with this content. `rejected` has some words of each rejection that is expected."""

    def read(content, name="export", rejected=(), **layout):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        messages, reasons = [], []
        for chunk in chunks(str(tmp_path / name), 1 << 16, Layout(**layout), notes.append):
            messages += map(decode, (parsed := parse(chunk.body)).records)
            reasons += [each.reason for each in parsed.rejected + chunk.rejected]
        assert len(reasons) == len(rejected), reasons
        assert all(part in reason for part, reason in zip(rejected, reasons, strict=True)), reasons
        return messages

    return read
