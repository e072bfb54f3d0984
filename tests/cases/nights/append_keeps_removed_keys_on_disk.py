"""A `merge --remove --keep 1` drops a few keys from a range whose file is under a minute old, and a line is
appended at once. No version has those keys from then on, so they must leave the disks, though a line is
appended now and then. Waits are a tenth of the usual. In the control the first append is left out."""

from pathlib import Path

from cases.rig.local import LocalCluster
from cases.nights._removed import KEYS, sheds_them, stored_files


def show(control):
    c = LocalCluster(3, env={"PREFIXSORT_HASTE": "10"})
    keys = sorted(KEYS[:2000])
    c.must("submit", "t", "--mirror", "before-commit", "--keep", "1", stdin=b"\n".join(keys))
    (job,) = {Path(path).parent.name for path in stored_files()}
    Path("removed").write_bytes(b"\n".join(removed := keys[::100]))
    c.must("merge", "t", "/dev/null", "--remove", "removed", "--keep", "1")
    if not control:
        c.must("append", "t", stdin=b"8 first\n")
    for number in range(3):
        if sheds_them(job, 15):
            return False, "the files that had the removed keys have gone"
        c.must("append", "t", stdin=b"8 later %d\n" % number)
    for version in c.json("versions", "t", "--json")["versions"]:
        assert not set(removed) & set(c.keys(f"t@{version['version']}"))
    return True, f"the files that had the removed keys are still there: {stored_files(job)}"
