# The syslog-ng recipe dropped lines

**Found by** a model that tested clients and feeds. An outage that filled the buffer with lines of 1.6 kB lost one of 700,100.

**Cause.** Flow control lets a window of lines through after the buffer is nearly full. The room kept for them was 16 MiB, and the window 20,000 lines.

**Fix.** The window is 100 lines, and the room holds that many of the longest. syslog-ng never reads a log that was rotated while it was stopped, which the manual now says.

**Test.** `test_the_buffer_keeps_room_for_a_whole_window_of_the_longest_lines` in tests/feeds/test_syslog_ng.py.
