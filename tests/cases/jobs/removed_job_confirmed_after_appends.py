"""A table is removed, and many appends make it anew. A repeat of its old `submit` must be refused."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "--request-id", "x", stdin=b"night\n")
    c.must("rm", "t")
    c.must("append", "t", stdin=b"post\n")
    c.must("submit", "t", "--from-scratch", "--discard-appended", "--keep", 1, stdin=b"other\n")
    for _ in range(0 if control else 300):
        c.must("append", "t", stdin=b"post\n")
    status, _, said = c.attempt("submit", "t", "--request-id", "x", stdin=b"night\n")
    return status == 0, f"the repeat exits {status}: {said}"
