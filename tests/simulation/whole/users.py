"""A relay, an analyst, an investigator and an operator. Each calls the HTTP interface, and checks what it is told."""

import asyncio
import itertools
from urllib.parse import urlencode

import msgspec

from shoal.refresh.result import Result
from tests.simulation.whole.checker import label, own_word
from tests.support.decision_model import Act, banned_in, covers_of, story

CREWS = {crew: [label(crew, number) for number in range(14)] for crew in ("ann", "bob")}
IDLERS = [label("idler", number) for number in range(20)]
PEOPLE = [*itertools.chain(*CREWS.values()), *IDLERS]
TURNS = 4

REFUSED = "a sound call was refused"
WRONG_BANS = "the ban list differs from the model's"
WRONG_SEARCH = "a search differs from what was saved"


class Relay:
    """Two crews post in turns among idle talk. Some messages are held back, and some come from a second relay too."""

    def __init__(self, world):
        self._world, self._random, self._checker = world, world.random, world.promises
        self._numbers, self.silenced = itertools.count(), set()

    def _period(self, start, every_s):
        """Its messages, as (time, user, text)."""
        random = self._random
        for user in (*IDLERS, *IDLERS, *PEOPLE):
            words = (f"word{int(300 ** random.random())}" for _ in range(6))
            yield start + random.uniform(0, every_s), user, " ".join([*words, own_word(user)])
        for place, (crew, members) in enumerate(CREWS.items()):
            text, some = " ".join(f"pitch{place}{letter}" for letter in "abcde"), random.sample(members, 12)
            for turn, user in itertools.product(range(TURNS), some):
                at = start + every_s * (turn + 0.1 + 0.45 * place + random.random() / 4) / TURNS
                yield at, user, f"{text} https://{crew[0]}.example/win"

    async def chat(self, periods):
        """From now to the end of so many periods. It returns once everything has a receipt."""
        world, random, every_s, sending = self._world, self._random, self._world.settings.every_s, []
        first = int(world.wall()) // every_s * every_s
        said = sorted(each for period in range(periods) for each in self._period(first + period * every_s, every_s))
        said = [each for each in said if each[0] > world.wall()]
        while said:
            await asyncio.sleep(random.uniform(0.5, 3))
            due = [*itertools.takewhile(lambda each: each[0] < world.wall() - 0.01, said)]
            del said[: len(due)]
            if messages := [self._message(*each) for each in due if each[1] not in self.silenced]:
                late_s = random.uniform(0, every_s) if random.random() < 0.04 else 0
                sending.append(asyncio.create_task(self._send(messages, late_s)))
                if random.random() < 0.3:
                    copies = [each | {"relay": "r1"} for each in messages]
                    sending.append(asyncio.create_task(self._send(copies, random.uniform(0, 5))))
        await asyncio.gather(*sending)

    def _message(self, ts, user, text):
        id, room = label("msg", next(self._numbers)), f"#room{self._random.randrange(20)}"
        self._checker.sent[id] = {"id": id, "ts": round(ts, 2), "relay": "r0", "room": room, "user": user, "text": text}
        return self._checker.sent[id]

    async def _send(self, messages, after_s):
        await asyncio.sleep(after_s)
        answer = await self._world.insist("POST", "records", b"\n".join(map(msgspec.json.encode, messages)))
        self._checker.check(answer.status in (200, 422), REFUSED, answer)
        receipt = answer.json()
        rejected = {each["line"] for each in receipt["rejected"]}
        unexplained = [line for line in rejected if messages[line - 1]["user"] not in self._checker.erasing]
        self._checker.check(len(unexplained) <= receipt.get("untimely", 0), REFUSED, answer)
        self._checker.saved.update(each["id"] for line, each in enumerate(messages, 1) if line not in rejected)


class Analyst:
    """She makes one decision at a time, and repeats its call until it is answered.

    A repeat may be refused though an earlier call took effect, so more than one history may be `possible`.
    """

    def __init__(self, world):
        self._world, self._random, self._checker = world, world.random, world.promises
        self.possible, self._readers, self._keys = [[]], [], itertools.count()
        self._caps = {}  # how many newcomers each verdict may take

    async def decide_once(self):
        latest = await self._world.call("GET", "results/latest")
        groups = latest.json()["groups"] if latest and latest.status == 200 else []
        if groups and (plan := await self._plan(self._random.choice(groups), latest.json()["version"])):
            await self._decide(*plan)

    async def _plan(self, group, version):
        """The act, and the call that makes it."""
        random, history, id, draw = self._random, self.possible[0], group["id"], self._random.random()
        kinds = [*itertools.takewhile("withdraw".__ne__, (act.kind for act in reversed(history) if act.group == id))]
        depth = (kinds.count("give") - kinds.count("undo")) * (len(self.possible) == 1)
        if draw < 0.15 and (banned := sorted({person for person, _ in self._bans(history)})):
            person = random.choice(banned)
            return Act("release", out=frozenset([person])), "POST", "releases", {"name": person, "reason": "an appeal"}
        if draw < 0.25 and depth:
            return Act("withdraw", id), "DELETE", f"verdicts/{id}", b""
        if draw < 0.45 and depth > 1:
            if not (preview := await self._world.call("GET", f"verdicts/{id}/preview?revert=true")):
                return None
            self._checker.check(preview.status == 200, REFUSED, preview)
            return Act("undo", id), "DELETE", f"verdicts/{id}?revert=true&seen={preview.json()['revision']}", b""
        verdict, members = random.choice(["coordinated"] * 4 + ["watch", "benign"]), group["members"]
        spared = sorted(set(members).intersection(person for act in history for person in act.out))
        included = random.sample(spared, min(len(spared), random.randrange(3)))
        out = [each for each in random.sample(members, random.randrange(2)) if each not in included]
        reason = f"led by {members[0]}, draw {draw}"  # with the same reason, it would be a repeat
        body = {"verdict": verdict, "reason": reason, "except": out, "include": included}
        takes_in = verdict == "coordinated" and draw > 0.8 and set(members).isdisjoint(IDLERS)  # those have no script
        if takes_in:  # she has been shown only some, as early in a raid
            members = sorted({*random.sample(members, len(members) // 2 + 1), *out, *included})
            body |= {"shown": members, "newcomers": {"most": random.randint(1, 8), "minutes": 1}}
        act = Act("give", id, verdict, *map(frozenset, (members, out, included)), takes_in)
        if takes_in:
            self._caps[act] = max(self._caps.get(act, 0), body["newcomers"]["most"])
        return act, "PUT", f"verdicts/{id}?version={version}", body

    async def _decide(self, act, *call):
        world, before, key, tries = self._world, self.possible, f"call-{next(self._keys)}", 1
        after = [[*history, act] for history in before]
        self.possible = before + after
        for allowed in self._readers:
            allowed += after
        while not (answer := await world.call(*call, key=key, patience_s=self._random.choice([0.3, 3, 30, 30]))):
            tries += 1
            await asyncio.sleep(0.5)
        world.tell(f"{act.kind} {act.group} {act.verdict} out={sorted(act.out)}: {answer.status} at try {tries}")
        if answer.status == 200:
            self.possible = after
            world.done["decisions"] += 1
        else:
            world.tell(f"    {answer.body}")
            has_gone = answer.status in (404, 410) or {*self._checker.erasing} & (act.out | act.included | act.shown)
            has_gone = has_gone or (act.takes_in and b"must still be retained" in answer.body)
            self._checker.check(has_gone or (answer.status == 409 and self._checker.erasing), REFUSED, call, answer)
            self.possible = self.possible if tries > 1 else before

    def _bans(self, history):
        covers = covers_of(history, [each for each in PEOPLE if each not in self._checker.erasing])
        return sorted((person, id) for id in covers for person in banned_in({id: covers[id]}))

    def _explains(self, history, shown):
        """The model does not know whom verdicts have taken in, but only which may have, how many, and from which crew.

        Newcomers are gone for good once their group has had a withdrawal or a different verdict.
        """

        def keeps_newcomers(act):
            return act.kind == "undo" or act.verdict == "coordinated"

        def may_be_newcomer(person, id):
            verdicts, is_spared = story(person, history)
            own = itertools.takewhile(keeps_newcomers, (act for act in history[::-1] if act.group == id))
            intakes = [act for act in own if act.takes_in]
            crew = next((members for members in CREWS.values() if person in members), ())
            is_banning = id in verdicts and verdicts[id][0] == "coordinated"
            fits = sum(group == id for _, group in shown - bans) <= sum(self._caps[act] for act in intakes)
            return is_banning and fits and not is_spared and any(act.shown.intersection(crew) for act in intakes)

        bans = set(self._bans(history))
        return bans <= shown and all(itertools.starmap(may_be_newcomer, shown - bans))

    async def read_bans(self):
        """Whether it was answered. It must be the model's at some moment during the call."""
        self._readers.append(allowed := list(self.possible))
        answer = await self._world.call("GET", "bans")
        self._readers = [each for each in self._readers if each is not allowed]
        if answer:
            self._checker.check(answer.status == 200, REFUSED, answer)
            people = (each for each in answer.json()["people"] if each["name"] not in self._checker.erasing)
            shown = sorted((name, id) for each in people for name in each["ids"] for id in each["groups"])
            if len(set(shown)) < len(shown) or not any(self._explains(each, set(shown)) for each in reversed(allowed)):
                self._world.fail(WRONG_BANS, f"in {sorted({*shown} ^ {*self._bans(allowed[-1])})}")
            self._world.done["ban lists with people"] += bool(shown)
            self._world.done["ban lists with newcomers"] += all(shown != self._bans(each) for each in allowed)
        return bool(answer)


class Investigator:
    def __init__(self, world):
        self._world, self._random, self._checker = world, world.random, world.promises

    def _recent_range(self):
        every_s = self._world.settings.every_s
        end = int(self._world.wall()) - self._random.randrange(2 * every_s)
        return end - self._random.randint(every_s // 2, every_s), end

    async def search_once(self):
        """For a crew's word or a common one, or for all that one person has said."""
        checker, (start, end) = self._checker, self._recent_range()
        user = self._random.choice([each for each in PEOPLE if each not in checker.erasing])
        field, word = self._random.choice([("q", "pitch0a"), ("q", "word1"), ("q", "word2"), ("user", user)])
        saved, asked = set(checker.saved), urlencode({field: word, "from": start, "to": end, "limit": 999})
        answer = await self._world.call("GET", f"search?{asked}")
        if answer and answer.status == 200:
            found = answer.json()
            ids, start, end = [each["id"] for each in found["messages"]], found["from"], found["to"]
            said = (each for each in checker.sent.values() if start <= each["ts"] < end)
            matches = {each["id"] for each in said if word in (each["user"], *each["text"].split())}
            due = {id for id in matches & saved if checker.sent[id]["user"] not in checker.erasing}
            is_right = due <= {*ids} <= matches and len(ids) == len({*ids}) == found["total"]
            checker.check(is_right, WRONG_SEARCH, word, start, end, "lacks", due - {*ids}, "has", {*ids} - matches)
            self._world.done["searches with matches"] += bool(ids)
        elif answer:
            checker.check(answer.status in (409, 410), REFUSED, answer)

    async def query_once(self):
        start, end = self._recent_range()
        answer = await self._world.call("POST", "queries", {"from": start, "to": end})
        if answer and answer.status == 200:
            result = msgspec.json.decode(answer.body, type=Result)
            if not any(window.records for window in result.coverage.open_windows):
                self._checker.check_result(f"the query from {start} to {end}", result)
                self._world.done["queries"] += 1
        elif answer:
            self._checker.check(answer.status in (409, 410), REFUSED, answer)


async def erase_somebody(world, relay):
    """They fall silent first, since what they say after the request is theirs to keep."""
    checker = world.promises
    crews = sorted({name for result in checker.history.results.values() for it in result.groups for name in it.members})
    person = world.random.choice([each for each in crews or PEOPLE if each not in checker.erasing])
    relay.silenced.add(person)
    await asyncio.sleep(1)
    checker.erasing.append(person)
    world.tell(f"erase {person}")
    answer = await world.insist("POST", "erasures", {"name": person}, patience_s=150)
    world.tell(f"erased {person}: {answer.body}")
    checker.check(answer.status == 200, REFUSED, answer)
    checker.erased.append(person)
    for promise, detail in checker.leftovers(but_on=answer.json().get("away", ())):
        world.fail(promise, detail)
    world.done["erasures"] += 1
