# A standing ban lost its only case

**Found by** a model that tested appeals. After 23 verdicts on a crew that gained an account each period, 3 of 31 banned people were in no case. Another that tested casework lost newcomers' cases in the same way, and by deleting the cases of the group that they came from.

**Cause.** A group kept its first case and its 19 newest, whoever was only in the others. Deleting a group's cases asked only about that group's own verdict.

**Fix.** An older case goes only if the first and the newest have each of its members, with messages for each who has any in it. Who is covered just now does not matter, since an undo can change that after the messages have gone.
A deletion is refused while another verdict covers newcomers from that group.

**Cost.** A group whose members keep changing keeps a case for every verdict and every addition of newcomers. From the 21st case on, adding one reads up to 23 others.

**Test.** `test_the_only_case_of_a_member_outlasts_the_cap_and_the_others_make_way` and `test_the_cases_of_another_verdicts_newcomers_cannot_be_forgotten` in `tests/casework/test_last_evidence.py`.
