"""IRC carries bytes, not text. A name goes back to the server as exactly the bytes that it came as."""

from irctokens.line import Line, tokenise

_STRAY_BYTES = {0xDC00 + byte: byte for byte in range(0x80, 0x100)}


def line_from(data: bytes) -> Line:
    return tokenise(data.rstrip(b"\r").decode(errors="surrogateescape"))


def bytes_of(line: Line) -> bytes:
    return f"{line.format()}\r\n".encode(errors="surrogateescape")


def readable(text: str) -> str:
    """Each byte that was not part of a UTF-8 character becomes its Latin-1 one. The characters around it stay."""
    return text if text.isascii() else text.translate(_STRAY_BYTES)
