# A node's peak memory was its parent's

A developer, a model, saw a new node report the peak memory of the test runner that had started it. On Linux, `getrusage` keeps the peak across
`exec`. The node now reads `VmHWM`, which does not. `test_a_programs_peak_memory_is_not_its_parents` shows it.
