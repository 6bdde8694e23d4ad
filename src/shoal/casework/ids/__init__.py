"""What must follow for verdicts, when the ids of groups are joined or parted."""
