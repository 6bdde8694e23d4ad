"""Asks a cluster of any release, through its first node."""

from tests.support.cluster import call, wait_for


def answer(manifest, method, path, body=None, token=None):
    def look():
        reply = call(manifest["nodes"][0]["url"], method, path, token=token or manifest["token"], body=body)
        assert reply.status in (200, 201, 404, 409, 503), reply.body
        return reply.status < 300 and reply

    return wait_for(look, path)


def holds(new, old):
    """Whether the new answer says all that the old one did. It may have more fields."""
    if isinstance(old, dict):
        return all(key in new and holds(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) == len(old) and all(map(holds, new, old))
    return new == old


def migrated(manifest):
    """Waits for the steps that follow the start of a cluster that was too old for a rolling upgrade."""
    wait_for(lambda: answer(manifest, "GET", "/v1/upgrade").json()["state"] == "finished", "the migrations")
