# A range that failed once was never published if an earlier window was lost

A model that tested the core found it. A reissue is dropped if it lacks a window that the last version read. A failure lists only its own windows as missing, so it seemed to have read the lost one's aliases.

A failure has counted nothing, so any result now replaces it.

`test_a_failed_range_is_published_in_the_end_though_an_earlier_window_is_lost` shows it.
