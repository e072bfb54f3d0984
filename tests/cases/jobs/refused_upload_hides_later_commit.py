"""While a table's job is still uploading, a later job for that table is refused once its removal list has
arrived, since its dataset does not exist. The first job then commits. In the control the second has no list.

`table_last_job_failed` is of "the last job that has ended", and is what the manual says to alert on."""

import subprocess

from cases.rig.basics import until
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    first = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    until(lambda: b"open_job_age_seconds{" in c.ask(0, "/metrics")[1])
    removals = [] if control else ["--remove", write("list", [b"a\n"])]
    assert c.attempt("submit", "t", "--dataset", "typo", *removals, show=True, timeout=20)[0] == 1
    first.communicate(b"a\nb\n")
    assert first.returncode == 0
    lines = c.ask(0, "/metrics")[1].decode().splitlines()
    failed = next(line for line in lines if line.startswith('prefixsort_table_last_job_failed{table="t"}'))
    return not failed.endswith(" 0"), failed
