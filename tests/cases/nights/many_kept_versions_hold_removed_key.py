"""A table keeps 20 versions, and each of 25 merges removes a key. No kept version has the key that the third
one removed, so the files of the first two must leave the disks. In the control, five are kept."""

import time
from pathlib import Path

from cases.nights._removed import KEYS, sheds_them, stored_files
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "10"})
    keys, keep = KEYS[:1000], 5 if control else 20
    c.must("submit", "t", "--mirror", "before-commit", "--keep", keep, stdin=b"\n".join(keys))
    for number, key in enumerate(keys[:25]):
        if number == 2:
            jobs = {Path(path).parent.name for path in stored_files()}
        c.must("merge", "t", "/dev/null", "--remove", "-", stdin=key)
        time.sleep(0.5)
    is_shed = all(sheds_them(job, 20) for job in jobs)
    return not is_shed, f"the files that had the removed keys {'have gone' if is_shed else 'are still there'}"
