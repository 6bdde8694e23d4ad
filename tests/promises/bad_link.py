"""Copies Ethernet frames between two tap devices, and delays or drops those of one direction. The kernel has no netem.

python -m tests.promises.bad_link NEAR FAR DELAY_S LOSS
"""

import contextlib
import fcntl
import os
import random
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000  # from linux/if_tun.h


def _tap(name):
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


def _write(tap, frame):
    with contextlib.suppress(OSError):  # the device is not up yet
        os.write(tap, frame)


def carry(near, far, delay_s, loss):
    held, chance = deque(), random.Random(0)
    print("ready", flush=True)
    while True:
        for tap in select.select([near, far], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            frame = os.read(tap, 1 << 16)
            if tap == far:
                _write(near, frame)
            elif chance.random() >= loss:
                held.append((time.monotonic() + delay_s, frame))
        while held and held[0][0] <= time.monotonic():
            _write(far, held.popleft()[1])


if __name__ == "__main__":
    carry(*map(_tap, sys.argv[1:3]), *map(float, sys.argv[3:]))
