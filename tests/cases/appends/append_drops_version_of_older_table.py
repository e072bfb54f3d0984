"""As `append_drops_version_within_keep`, but the table has had as many nights as it keeps, as any table has
in time. The version with the day's appends was current three steps ago, and `--keep` is 7, so it must still
be kept. In the control nobody posts."""

from cases.rig.basics import wait
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    for night in range(1, 8):
        c.must("submit", "t", "--keep", 7, stdin=b"night %d\n" % night)
    c.must("append", "t", stdin=b"a day's appends\n")
    c.must("submit", "t", "--discard-appended", stdin=b"wrong night\n")
    c.must("rollback", "t", 7)
    if not control:
        c.must("append", "t", stdin=b"one more\n")
    wait(lambda: c.attempt("cat", "t@8")[0] != 0, 2)
    status, out, said = c.attempt("cat", "t@8")
    return out != b"a day's appends\nnight 7\n", f"cat t@8 exits {status}: {said}"
