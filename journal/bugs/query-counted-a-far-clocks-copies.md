# A query counted a far clock's copies while the right ones were in open windows

**Found** by reading, when far clocks were first handled. A relay that is hours slow sends its copies along with the right ones. A query of the earlier time took the
wrong copies from the open windows, as late records, and counted them until those windows closed.

**Fix.** A query also reads the open windows where the error points. **Cost.** One more read of each open window for each such stretch.

**Test.** `test_a_query_finds_the_right_copies_in_open_windows`.
