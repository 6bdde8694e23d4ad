# Two holders of one name got one number

**Found by** a model that tested casework. A spammer passed through a guest name, which somebody in another group took later in the same range. Both groups were ruled on. Her appeal file then had his messages, and her release freed him.

**Cause.** If a label was missing from a group of its own range, any member who had spoken under that name was taken for its person. That is meant for a late alias, and nothing checked that one had come.

**Fix.** That reading is refused if any group of the result still has the label. If the name changed hands inside the range, it is also refused unless the result has read late records.
A result with late records that lacks the other person's group can still confuse the two, since it does not say when a member used a name.

**Test.** `test_two_who_had_one_name_in_turn_in_one_range_are_two_people` in `tests/casework/test_late_renames.py`.
