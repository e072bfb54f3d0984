"""A table keeps 30 versions. Version 2 has a day's appends, and a `submit --discard-appended` replaces it by
mistake. The operator rolls back one version too far, which needs no option, and a crawler posts a line.
Version 2 must still be kept. In the control nobody posts."""

from cases.rig.basics import wait
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "--keep", 30, stdin=b"night\n")
    c.must("append", "t", stdin=b"a day's appends\n")
    c.must("submit", "t", "--discard-appended", stdin=b"wrong night\n")
    c.must("rollback", "t", 1)
    if not control:
        c.must("append", "t", stdin=b"one more\n")
    wait(lambda: c.attempt("cat", "t@2")[0] != 0, 2)
    status, out, said = c.attempt("cat", "t@2")
    return out != b"a day's appends\nnight\n", f"cat t@2 exits {status}: {said}"
