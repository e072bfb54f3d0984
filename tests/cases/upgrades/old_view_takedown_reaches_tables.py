"""Release 0.8.0 stores a short, a long and a lifted takedown on a view, and one on a table. After the
upgrade, and after another restart, the view's tables must hide just what is in force, until it is lifted.
In the control, today's program stores them."""

from cluster_fixture import BINARY

from cases.rig.basics import need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write
from cases.runner import OLD_RELEASE

ALL = range(3)


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0, in build/releases")
    c = HostCluster(len(ALL), program=BINARY if control else old)
    listed = url_lines("listed", 5000)
    for table in "ab":
        c.must("submit", table, write("keys", [b"lifted\nown\nsecret\n", *listed]))
    c.must("view", "create", "all", "a", "b")
    c.must("takedown", "add", "a", "--prefix", "own")
    c.must("takedown", "add", "all", "--prefix", "lifted")
    c.must("takedown", "add", "all", "--prefix", "secret")
    c.must("takedown", "add", "all", "--keys", write("list", listed))
    c.must("takedown", "lift", "all", 1)
    seen = []
    for _ in range(2):
        c.stop(*ALL)
        c.program = BINARY
        c.start(*ALL)
        c.ready()
        seen.append([c.keys(table)[:4] for table in "ab"])
        c.must("takedown", "lift", "all", 2)
    before = [[b"lifted"], [b"lifted", b"own"]]
    return seen != [before, [[*keys, b"secret"] for keys in before]], f"the tables had {seen}"
