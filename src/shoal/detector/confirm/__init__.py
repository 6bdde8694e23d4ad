"""From a seed to a candidate's members, on the unscreened messages."""
