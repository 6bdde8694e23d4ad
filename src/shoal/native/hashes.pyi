def of_texts(texts: list[str], /) -> bytearray:
    """The XXH3 of each text's UTF-8, as uint64."""
