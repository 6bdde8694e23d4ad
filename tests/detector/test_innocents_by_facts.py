"""Innocent people who share facts with each other, or with an attack. Each test says what should happen."""

import pytest

from shoal.records.question import Question
from tests.support.chat import PERIOD, best_f1
from tests.support.fact_scenes import result_of, scene_of


def groups_in(scene):
    return [set(group.members) for group in result_of(scene.records()).groups]


def surges_in(scene):
    result = result_of(scene.records())
    assert not result.groups
    return [set(surge.members) for surge in result.surges]


def arriving(scene, users):
    for at, user in enumerate(users):
        scene.join(300 + 120 * at / len(users), "#hall", user)


def test_a_company_that_signed_up_together_and_meets_from_its_office_is_only_a_surge():
    scene = scene_of(users=600)
    arriving(scene, staff := scene.behind(scene.batch(200, 200), 1))
    result = result_of(scene.records())
    assert not result.groups and result.surges[0].members == sorted(staff)


def test_so_is_a_class_whose_network_many_others_use_too():
    scene = scene_of(users=600)
    others, pupils = scene.accounts(600, 600), scene.batch(30, 30)
    scene.behind(others + pupils, 1)
    for at, user in enumerate(others):
        scene.join(1.5 * at, *scene.rooms(1), user)
    arriving(scene, pupils)
    result = result_of(scene.records())
    assert not result.groups and result.surges[0].members == sorted(pupils)


def test_people_whom_three_gateways_bring_back_to_two_rooms_are_no_group_in_a_query_of_one():
    scene = scene_of(users=600)
    for at, user in enumerate(scene.behind(scene.accounts(120, 120), 3)):
        for room in "#hall", "#lobby":
            scene.join(300 + at / 10, room, user)
    for at, user in enumerate(scene.accounts(100, 100)):
        scene.join(9 * at, "#hall", user)
    result = result_of(scene.records(), question=Question(PERIOD.start, PERIOD.end, ("#hall",)))
    assert not groups_in(scene) and not result.groups and result.surges


def test_people_whose_lines_a_bridge_copies_to_four_rooms_are_no_group():
    scene = scene_of(users=600)
    rooms = scene.rooms(4)
    for at, user in enumerate(scene.accounts(40, 40)):
        line = scene.sentence()
        for room in rooms:
            scene.post(400 + 3 * at, room, user, line, via="mirror")
    assert not groups_in(scene)


def test_somebody_who_asks_in_two_rooms_from_the_network_of_sweeping_accounts_is_no_member():
    scene = scene_of(users=1500)
    bots, askers = scene.accounts(60, 60), scene.accounts(3, 3)
    for user in scene.behind(bots + askers, 1):
        rooms, gap_s = (5, 1) if user in bots else (2, 100)
        for turn, room in enumerate(scene.rooms(rooms)):
            scene.join(second := 10 * (bots + askers).index(user) + turn * gap_s, room, user)
            scene.post(second + 1, room, user, scene.sentence())
    assert surges_in(scene) == [set(bots)]


def test_a_link_to_another_site_that_is_as_long_as_the_spammers_links_makes_no_member():
    scene = scene_of(users=1500)
    bots, askers = scene.accounts(40, 40), scene.accounts(3, 3)
    for user in bots + askers:
        link = f"https://{'invite' if user in bots else scene.stage.coined()}.example/{scene.code(7)}9"
        scene.visits(user, 3, 100, lambda link=link: scene.sentence(link))
    assert surges_in(scene) == [set(bots)]


def test_a_class_that_signed_up_together_and_meets_from_home_is_no_group():
    scene = scene_of(users=600)
    arriving(scene, scene.batch(30, 30))
    assert not groups_in(scene)


def test_an_audience_that_nearly_all_has_one_of_three_providers_is_no_group():
    scene = scene_of(users=600)
    arriving(scene, scene.behind(scene.accounts(300, 300), 3))
    assert not groups_in(scene)


def test_an_office_that_all_says_a_word_in_two_rooms_is_no_group():
    scene = scene_of(users=1500)
    for at, user in enumerate(scene.behind(scene.accounts(20, 20), 1)):
        for room in "#standup", "#general":
            scene.join(40 * at, room, user)
            scene.post(40 * at + scene.rng.uniform(5, 60), room, user, scene.sentence())
    assert not groups_in(scene)


def test_regulars_who_each_forward_one_picture_to_three_rooms_at_once_are_no_group():
    scene = scene_of(users=600)
    for user in scene.stage.regulars(10):
        scene.visits(user, 3, 0.2, str, "tag:meme")
    assert not groups_in(scene)


@pytest.mark.parametrize("source", ["batch", "providers"])
@pytest.mark.parametrize("lasts_s", [15, 60])
def test_those_who_only_join_are_a_surge_however_fast_they_come(source, lasts_s):
    scene = scene_of(users=600)
    users = scene.batch(200, 200) if source == "batch" else scene.behind(scene.accounts(200, 200), 4)
    for at, user in enumerate(users):
        scene.join(307 + lasts_s * at / len(users), "#hall", user)
    for second in 290, 335, 350:  # strays make the burst longer, but not the flood
        scene.join(second, "#hall", *scene.accounts(1, 1))
    result = result_of(scene.records())
    assert best_f1(set(users), result.surges) >= 0.95 and not result.groups


@pytest.mark.parametrize("answer", ["here", None])
def test_a_class_that_answers_a_roll_call_or_a_question_from_home_is_only_a_surge(answer):
    scene = scene_of(users=600)
    for at, user in enumerate(pupils := scene.batch(30, 30)):
        scene.post(300 + 3 * at, "#hall", user, answer or scene.sentence())
    result = result_of(scene.records())
    assert not result.groups and best_f1(set(pupils), result.surges) >= 0.9


@pytest.mark.parametrize("seats", [1, 3])
def test_a_class_whose_people_each_post_in_its_room_and_in_one_other_is_no_group(seats):
    scene = scene_of(users=1500)
    for at, user in enumerate(scene.batch(30, 30)):
        for room in "#class", *scene.rooms(1):
            scene.post(25 * at + scene.rng.uniform(5, 60), room, user, scene.sentence())
    assert not result_of(scene.records(), seats).groups


def test_a_moderator_who_follows_a_raid_from_room_to_room_is_no_member():
    scene = scene_of(users=1500)
    bots, rooms = scene.accounts(30, 30), scene.rooms(5)
    for turn, room in enumerate(rooms):
        for at, user in enumerate(bots):
            scene.post(200 + 100 * turn + at, room, user, scene.sentence())
        scene.post(220 + 100 * turn, room, "moderator", "please ignore them, we are on it")
    assert not any("moderator" in group for group in groups_in(scene))


def forwarding_a_poster(scene):
    for user in (users := scene.stage.regulars(12)):
        scene.visits(user, 5, 0.2, str, "tag:poster")
    return users


def sharing_an_upload_with_four_rooms(scene):
    for user in (users := scene.stage.regulars(12)):
        scene.visits(user, 4, 1, f"https://photos.example/u/{scene.code(11)}9.png".strip)
    return users


def taking_a_lost_dogs_picture_from_room_to_room(scene):
    for user in (users := scene.stage.regulars(15)):
        scene.visits(user, 5, 60, scene.sentence, "tag:dog")
    return users


def showing_their_entries_to_a_contest(scene):
    for user in (users := scene.accounts(25, 25)):
        link = f"https://jam.example/entry/{scene.code(7)}9"
        scene.visits(user, 2, 100, lambda link=link: scene.sentence(link))
    return users


def a_class_on_a_treasure_hunt(scene, age_s=None):
    for user in (users := scene.batch(30, 30, age_s)):
        scene.visits(user, 5, 80, scene.sentence)
    return users


def a_new_class_on_a_treasure_hunt(scene):
    return a_class_on_a_treasure_hunt(scene, 3600)


def early_members_who_look_into_two_rooms(scene):
    for user in (users := scene.batch(30, 30)):
        scene.visits(user, 2, 80, scene.sentence)
    return users


def a_help_desk(scene, rooms=5):
    for user in (users := scene.behind(scene.accounts(15, 15), 1)):
        for room in scene.rooms(rooms):
            scene.join(second := scene.rng.uniform(0, 850), room, user)
            scene.post(second + 20, room, user, scene.sentence())
    return users


def a_quiet_help_desk(scene):
    return a_help_desk(scene, 2)


def graduates_who_post_their_class_photo(scene):
    for user in (users := scene.batch(30, 30)):
        scene.visits(user, 1, 1, str, "tag:photo")
    return users


def players_who_swap_codes_twice(scene):
    for at, user in enumerate(users := scene.accounts(40, 40)):
        for later in 0, 30:
            scene.post(300 + at + later, "#hall", user, " ".join(scene.code(6) for _ in range(3)))
    return users


def a_guided_tour(scene):
    rooms = scene.rooms(5)
    for at, user in enumerate(users := scene.accounts(30, 30)):
        for turn, room in enumerate(rooms):
            scene.post(200 + 100 * turn + at, room, user, scene.sentence())
    return users


def at_the_bell(scene, users):
    for at, user in enumerate(users):
        scene.join(302 + 12 * at / len(users), "#hall", user)
    return users


def a_class_that_comes_at_the_bell(scene):
    return at_the_bell(scene, scene.batch(30, 30))


def buyers_who_signed_up_and_wait_for_a_sale(scene):
    return at_the_bell(scene, scene.batch(200, 200, 1800))


def people_whom_four_gateways_bring_back_to_one_room(scene):
    return at_the_bell(scene, scene.behind(scene.accounts(120, 120), 4))


def a_class_that_greets_one_person(scene):
    name = scene.stage.coined()
    for at, user in enumerate(users := scene.batch(30, 30)):
        scene.post(300 + 3 * at, "#hall", user, scene.sentence(name))
    return users


TWINS = (
    forwarding_a_poster,
    sharing_an_upload_with_four_rooms,
    taking_a_lost_dogs_picture_from_room_to_room,
    showing_their_entries_to_a_contest,
    a_class_on_a_treasure_hunt,
    early_members_who_look_into_two_rooms,
    a_new_class_on_a_treasure_hunt,
    a_help_desk,
    a_quiet_help_desk,
    graduates_who_post_their_class_photo,
    players_who_swap_codes_twice,
    a_guided_tour,
    a_class_that_comes_at_the_bell,
    a_class_that_greets_one_person,
    buyers_who_signed_up_and_wait_for_a_sale,
    people_whom_four_gateways_bring_back_to_one_room,
)
"""For each of the screen's signs in turn, an innocent crowd that shows it."""


@pytest.mark.parametrize("twin", TWINS)
def test_an_innocent_crowd_with_all_of_an_attacks_facts_is_only_a_surge(twin):
    users = twin(scene := scene_of(users=1500))
    result = result_of(scene.records())
    assert not result.groups
    assert best_f1(set(users), result.surges) >= 0.8
