# `send` exited with 0 though it had rejected lines

The documents admitted it. A script could not tell that a part of its file was not saved, unless it gave `--strict`.

**Cause.** Malformed lines were taken to be ordinary.

**Fix.** Any rejected line makes `send` exit with 1. A feed that is asked to stop still exits with 0, since it has kept such
lines, and `--strict` now matters only there.

**Test.** `test_send_reports_rejected_lines_by_their_number_in_the_file` in tests/cli/test_commands.py.

**Cost and limits.** A script that sends files with bad lines must now expect 1.
