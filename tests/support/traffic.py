"""Reads generated traffic back, with no help from the generator's own counting."""

import json


def made(network, start, end):
    parcels = network.parcels(start, end, range(network.scenario.relays), 1000, opening=True)
    return [json.loads(line) for parcel in parcels for line in parcel.body.splitlines()]


def read(folder):
    return [json.loads(line) for path in folder.glob("relay-*.jsonl") for line in path.read_bytes().splitlines()]


def count_people(records):
    """One record for each (person, id), with names resolved through the aliases."""
    aliases = {}
    for record in records:
        if "same_as" in record:
            aliases.setdefault(record["user"], set()).add((record["ts"], record["same_as"]))

    def person(name, ts):
        earlier = [alias for alias in aliases.get(name, ()) if alias[0] <= ts]
        return person(*reversed(max(earlier))) if earlier else name

    return {(person(record["user"], record["ts"]), record["id"]): record for record in records if "text" in record}
