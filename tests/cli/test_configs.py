import pytest

from shoal.client.manifest import FILE_NAME, read_manifest
from shoal.runtime.errors import CommandError

TEXT = '{"ca": "clé.pem",\r\n "nodes": [{"name": "n0", "url": "http://127.0.0.1:7400"}]}'


def test_a_byte_order_mark_is_fine(tmp_path):
    (tmp_path / FILE_NAME).write_text(TEXT, encoding="utf-8-sig")
    assert read_manifest(tmp_path).ca == "clé.pem"


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_another_encoding_is_named_as_the_cause(tmp_path, encoding):
    (tmp_path / FILE_NAME).write_text(TEXT, encoding=encoding)
    with pytest.raises(CommandError, match="save it as UTF-8"):
        read_manifest(tmp_path)
