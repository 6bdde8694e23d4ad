"""Rows for the tests of the file readers."""

TS = 1768471200.0
ISO = "2026-01-15T10:00:00Z"
OWN = {"id": "1", "ts": TS, "room": "#a", "user": "ann", "text": "hi you"}


def row(number, **more):
    return {"ts": TS + number, "user": f"u{number}", "text": f"line {number}"} | more
