"""The verdicts of releases up to 0.6.0, which were stored under groups' ids, and their import into the log."""
