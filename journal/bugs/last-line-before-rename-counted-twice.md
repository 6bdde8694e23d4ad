# A line said just before a rename counted twice

**Found by** the testers of the core and of the record, both models.

**Cause.** Each copy went to whoever held the name at its own time. A relay half a second behind put its copy after the freeing, under the next holder.

**Fix.** Copies under one name are matched first, and all are resolved at the earliest right one's time. Only copies that agree in time or bear a wrong clock's are moved,
so two holders who say the same under one id stay two.

I first used the time of the copy that counts. If the earliest relay had cut the text, that lay after the rename again.

**Test.** `test_a_line_just_before_a_rename_is_one_message_by_one_person`. **Cost.** Rival copies under names that have aliases are compared twice.
