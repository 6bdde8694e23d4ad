"""Read errors and slow syncs below Python, where SQLite meets them too."""

import subprocess
import sys
from pathlib import Path

import pytest


class BadDisk:
    def __init__(self, scratch):
        if sys.platform != "linux":
            pytest.skip("needs LD_PRELOAD and /proc")
        self._library, self.state = scratch / "bad_disk.so", scratch / "bad_disk.state"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._library, source, "-ldl"], check=True)

    def environment(self, prefix, inode=0):
        """For processes whose files are on the disk if their paths begin so. With an `inode`, only that file is."""
        which = {"BAD_DISK_FOLDER": str(prefix), "BAD_DISK_INODE": str(inode)}
        return which | {"LD_PRELOAD": str(self._library), "BAD_DISK_STATE": str(self.state)}

    def set(self, failing_percent=0, sync_ms=0):
        (draft := self.state.with_suffix(".draft")).symlink_to(f"{failing_percent} {sync_ms}")
        draft.replace(self.state)
