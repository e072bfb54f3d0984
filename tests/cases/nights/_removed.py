"""For the cases on removed keys that stay in a table's files."""

import glob
import random
import time
from pathlib import Path

from cases.rig.local import LocalCluster

KEYS = [random.Random(number).randbytes(40).hex().encode() for number in range(20_000)]


def stored_files(job="*"):
    return [path for kind in ("segment", "layer") for path in glob.glob(f"cluster/n*/data/{job}/{kind}-*")]


def cluster_after_removal(every):
    """Also returns the first version's job, whose files have the keys."""
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "10"})
    c.must("submit", "t", "--mirror", "before-commit", "--keep", "1", stdin=b"\n".join(KEYS))
    (job,) = {Path(path).parent.name for path in stored_files()}
    Path("removed").write_bytes(b"\n".join(KEYS[::every]))
    c.must("merge", "t", "/dev/null", "--remove", "removed", "--keep", "1")
    return c, job


def sheds_them(job, seconds):
    end = time.monotonic() + seconds
    while stored_files(job) and time.monotonic() < end:
        time.sleep(0.5)
    return not stored_files(job)
