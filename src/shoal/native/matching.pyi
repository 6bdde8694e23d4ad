from shoal.arrays import Array

def odds(
    tokens: Array,
    talk: Array,
    user: Array,
    bin: Array,
    length: Array,
    to_beat: Array,
    user_starts: Array,
    dilution: Array,
    words: Array,
    candidates: Array,
    lifts: Array,
    copies: Array,
    bins: int,
    message_mask: int,
    weight_unit: float,
    longest: float,
    keys: Array,
    odds: Array,
    /,
) -> int:
    """How many of the last two arrays it filled, as `detector.confirm.match.Matcher.odds` describes."""
