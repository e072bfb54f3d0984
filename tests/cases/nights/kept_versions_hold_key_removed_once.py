"""Just after a first night, one merge removes a key, and the next adds one beside it. Two versions are kept,
and neither has the removed key, so its files must leave the disks. In the control only one is kept."""

from pathlib import Path

from cases.rig.local import LocalCluster
from cases.nights._removed import KEYS, sheds_them, stored_files


def show(control):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "3"})
    keys = KEYS[:1000]
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1 if control else 2, stdin=b"\n".join(keys))
    (job,) = {Path(path).parent.name for path in stored_files()}
    Path("removed").write_bytes(keys[0])
    c.must("merge", "t", "/dev/null", "--remove", "removed")
    c.must("merge", "t", stdin=keys[1] + b"0")
    is_shed = sheds_them(job, 40)
    return not is_shed, f"the files that had the removed key {'have gone' if is_shed else 'are still there'}"
