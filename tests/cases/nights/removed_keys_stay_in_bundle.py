"""A small `merge` adds keys all over a table with `--keep 1`, and a later one removes every fourth of them.
Those must leave the disks "a minute or two" later, so a search of the nodes' files must no longer find them.
In the control all of the added keys are removed. The nodes' background waits are ten times shorter.
Variant: `appended`."""

import contextlib
import random
import time
from pathlib import Path

from cases.appends._posts import lines
from cases.rig.basics import need_luck, wait
from cases.rig.local import LocalCluster


def readable(keys):
    """Their random ends cannot be compressed."""
    found = set()
    for path in Path("cluster").glob("n*/data/*/*"):
        with contextlib.suppress(OSError):
            stored = path.read_bytes()
            found |= {key for key in keys if key[-60:] in stored}
    return found


def show(control, appended=False):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "10"})
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1, stdin=lines(100_000))
    dice = random.Random(1)
    added = [
        b"org,h%d)/" % host + bytes(dice.randrange(33, 256) for _ in range(80))
        for host in range(10_000, 100_000, 3000)
    ]
    c.must("append" if appended else "merge", "t", stdin=b"\n".join(added))
    removed = added if control else added[::4]
    need_luck(readable(removed), "keys that are stored as they are")
    time.sleep(8)
    Path("removed").write_bytes(b"\n".join(removed))
    c.must("merge", "t", "/dev/null", "--remove", "removed")
    assert len(c.json("versions", "t", "--json")["versions"]) == 1 and not set(removed) & set(c.keys("t"))
    wait(lambda: not readable(removed), 30, 1)
    left = readable(removed)
    return bool(left), f"{len(left)} of {len(removed)} removed keys can still be read in the nodes' files"
