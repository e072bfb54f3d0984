"""A default rollback, when the version that the current one replaced is no longer kept."""

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)

    def night(name, *more):
        c.put("index", [name.encode() + b"\n"], "--mirror", "before-commit", *more, show=True)

    night("good 1", "--keep", 3)
    night("BAD 2")
    c.must("rollback", "index", show=True)
    night("good 3")  # replaces 1
    if not control:  # the bad one is made current for a moment, to look into a complaint
        c.must("rollback", "index", 2, show=True)
        c.must("rollback", "index", 3, show=True)
    night("good 4")
    c.must("rollback", "index", show=True)
    c.attempt("versions", "index", show=True)
    code = c.attempt("rollback", "index", show=True)[0]
    now = c.must("cat", "index").decode().strip()
    return now != (
        "good 3" if code else "good 1"
    ), f'at version 3, which replaced 1, a default rollback exits {code} and the table reads "{now}"'
