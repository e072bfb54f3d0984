"""A writer has sent 3 MiB of an append when the table is rolled back, and then sends the rest. In the control
the rollback comes first.

A large post joins its table's queue only once it has been uploaded, so an earlier rollback is harmless."""

import subprocess

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory=None)
    for keys in b"good\n", b"bad\n":
        c.must("submit", "t", stdin=keys)
    if control:
        c.must("rollback", "t")
    writer = subprocess.Popen(c.argv("append", "t"), stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert writer.stdin
    writer.stdin.write(b"".join(b"line%075d\n" % number for number in range(40_000)))
    until(lambda: b"loading" in c.must("job", "list"), "the upload")
    if not control:
        c.must("rollback", "t")
    said = writer.communicate(b"last\n", timeout=100)[1].decode().strip()
    count = len(c.keys("t"))
    return count != 40_002, f"the table has {count} keys, and the append exits {writer.returncode}: {said}"
