"""One small append adds a key to each range, so their deltas share files. A `merge --remove --keep 1` drops
one of those keys, whose bytes must then leave the disks. In the control it drops them all."""

import contextlib
import random
from pathlib import Path

from cases.copies._keys import keys
from cases.rig.basics import need_luck, wait
from cases.rig.local import LocalCluster
from cases.nights._removed import stored_files


def files_with(text):
    found = []
    for path in map(Path, stored_files()):
        with contextlib.suppress(FileNotFoundError):
            found += [path.stat().st_nlink] if text in path.read_bytes() else []
    return found


def show(control):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "10"})
    stored = keys(1, 500_000)
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1, stdin=stored)
    dice = random.Random(1)
    added = [b"%02x" % start + bytes(dice.sample(range(32, 256), 40)) for start in range(0, 256, 8)]
    c.must("append", "t", stdin=b"\n".join(added))
    shared = [key for key in added if max(files_with(key[2:]), default=0) > 1]
    need_luck(shared, "a key that shares a file with another range's")
    removed = added if control else shared[:1]
    Path("removed").write_bytes(b"\n".join(removed))
    c.must("merge", "t", "/dev/null", "--remove", "removed", "--keep", 1)
    wait(lambda: not files_with(shared[0][2:]), 60, 1)
    left = files_with(shared[0][2:])
    assert c.keys("t") == sorted({*stored.splitlines(), *added} - {*removed})
    c.must("verify", "t")
    return bool(left), f"{len(left)} files have the removed key"
