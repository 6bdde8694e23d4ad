# Numpy arrays and times gave tracebacks

The tester of files, a model, found it. An unused column of arrays failed `analyze`, and a numpy float failed `query`.

**Cause.** `item` is only for scalars, and a numpy float passes for a float until msgspec sees it.

**Fix.** Arrays become lists, and times become plain floats. The example in docs/python.md also had a fixed time, which a live
cluster refuses, and now uses the present.

**Test.** tests/test_api.py.
