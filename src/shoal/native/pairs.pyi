from shoal.arrays import Array

def repeated(
    words: Array, messages: Array, users: Array, neighbours: int, pairs: Array, firsts: Array, halves: Array, /
) -> int:
    """How many rows of the last three arrays it filled. They have room for `neighbours` for each word."""
