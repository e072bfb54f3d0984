"""Just after a first night, two merges remove a key each, and the next adds one beside them. Two versions are
kept, and neither has the removed keys, so their files must leave the disks. In the control one is kept."""

from pathlib import Path

from cases.rig.local import LocalCluster
from cases.nights._removed import KEYS, sheds_them, stored_files


def show(control):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "3"})
    keys = KEYS[:1000]
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1 if control else 2, stdin=b"\n".join(keys))
    jobs = {Path(path).parent.name for path in stored_files()}
    Path("removed").write_bytes(keys[0])
    c.must("merge", "t", "/dev/null", "--remove", "removed")
    jobs |= {Path(path).parent.name for path in stored_files()}  # both versions have the second key
    Path("removed").write_bytes(keys[1])
    c.must("merge", "t", "/dev/null", "--remove", "removed")
    c.must("merge", "t", stdin=keys[2] + b"0")
    is_shed = all(sheds_them(job, 50) for job in jobs)
    return not is_shed, f"the files that had the removed keys {'have gone' if is_shed else 'are still there'}"
