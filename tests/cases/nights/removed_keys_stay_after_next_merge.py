"""With the default `--keep 2`, a `merge --remove` drops some keys and the next `merge` adds some. No kept
version has the removed keys then, so they must leave the disks "a minute or two" later. In the control, the
second merge comes once the table is a minute old. The nodes' background waits are ten times shorter, except
in the variant `unhurried`. Variant: `nightly`, with `--keep 3` and over a minute between any two jobs."""

import time
from pathlib import Path

from cases.rig.local import LocalCluster
from cases.nights._removed import KEYS, sheds_them, stored_files


def stored_jobs():
    return {Path(path).parent.name for path in stored_files()}


def show(control, unhurried=False, nightly=False):
    minute = 60 if unhurried else 6
    c = LocalCluster(3, env={} if unhurried else {"PREFIXSORT_HASTE": "10"})
    keep = 3 if nightly and not control else 2
    c.must("submit", "t", "--mirror", "before-commit", "--keep", keep, stdin=b"\n".join(KEYS))
    (job,) = stored_jobs()
    if nightly:
        jobs = []
        for night in range(4):
            time.sleep(2 * minute)
            before = stored_jobs()
            Path("removed").write_bytes(b"\n".join(KEYS[night::200]))
            c.must("merge", "t", "/dev/null", "--remove", "removed")
            jobs += stored_jobs() - before
        job = jobs[0]  # its version, 2, has the keys that the second night removed
        assert c.attempt("cat", "t@2")[0] != 0
    else:
        Path("removed").write_bytes(b"\n".join(KEYS[::200]))
        c.must("merge", "t", "/dev/null", "--remove", "removed")
        time.sleep(1.3 * minute if control else 0)
        c.must("merge", "t", stdin=b"\n".join(key + b"/new" for key in KEYS[1::200]))
        assert c.attempt("cat", "t@1")[0] != 0
    is_shed = sheds_them(job, 5 * minute)
    return not is_shed, f"{len(stored_files(job))} files that have the removed keys are still there"
