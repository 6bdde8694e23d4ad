"""What docs/access.md and docs/events.md promise under faults: revoked tokens stop, and webhooks are called."""

from tests.promises.counting import describe

TRUSTED_FOR_S = 5  # after it last heard from the ledger, a node answers no token


def revoked_tokens_stop(history, oracle):
    for revoked in history.of("revoked"):
        for call in history.answered("token"):
            if call["began"] > revoked["at"] + TRUSTED_FOR_S:
                yield f"{describe(call)} was let in, {call['began'] - revoked['at']:.1f} s after its token was revoked"


def wrong_tokens_are_refused(history, oracle):
    """They come in a stream beside the load, so every other check also shows that they do no harm."""
    for call in history.of("wrong_token"):
        if call["status"] not in (401, 503, None):
            yield f"{describe(call)} had a wrong token, and got {call['status']}"


def the_erased_are_in_no_answer(history, oracle):
    for erasure in history.erasures:
        for call in history.answered("latest", "version", "query", "messages", "status"):
            if call["began"] > erasure["to"] and erasure["user"] in str(call["answer"]):
                yield f"{describe(call)} names {erasure['user']}, who had been erased"


def new_groups_are_posted(history, oracle):
    """Each at least once, under its id, and no group that was never published."""
    for webhook in history.of("webhook"):
        seen, owed = set(), set()
        for call in history.versions():
            ids = {group["id"] for group in call["answer"]["groups"]}
            if call["answer"]["to"] > webhook["at"] and call["answer"]["version"] <= webhook["through"]:
                owed |= ids - seen
            seen |= ids
        posts = history.of("posted")
        if unposted := owed - {post["group"] for post in posts if post["status"] == 200}:
            yield f"the webhook never took the groups {sorted(unposted)}"
        for post in posts:
            if post["group"] not in seen or post["key"] != post["group"]:
                yield f"the webhook got {post}, which is no published group under its own id"
