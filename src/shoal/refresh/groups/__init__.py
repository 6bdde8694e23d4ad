"""Group records: what is known of each group across all versions. See journal/group-records.md."""
