"""Release 0.9.0 stores takedowns by URL, a night applies them, and it backs the table up. Browsertrix's keys
of those URLs stay. After the upgrade they must be hidden, also in a restored copy, and the next night must
drop them. In the control, today's program stores them."""

import os

from cluster_fixture import BINARY

from cases.backups._vault import VAULT, in_force
from cases.rig.basics import need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write
from cases.runner import OLD_RELEASE

LINES = [
    b'org,a)/%s 20260101000000 {"url": "http://a.org/%s"}' % (path, path)
    for path in (b"doe", b"doe/", b"doe/cv", b"it%27s-me")
]


def show(control):
    old = OLD_RELEASE.with_name("0.9.0")
    need(old.exists(), "the program of 0.9.0, in build/releases")
    os.makedirs(VAULT)
    c = HostCluster(3, program=BINARY if control else old, options=["--output-root", VAULT])
    index = write("index", [b"\n".join(LINES)])
    c.must("submit", "t", index)
    c.must("takedown", "add", "t", "--url", "a.org/doe/")
    c.must("takedown", "add", "t", "--url", "a.org/it%27s*")
    c.must("submit", "t", index, "--mirror", "before-commit")
    c.must("backup", "t", VAULT + "/t")
    c.stop(*range(3))
    c.program = BINARY
    c.start(*range(3))
    c.ready()
    seen = [c.keys("t")]
    c.must("submit", "t", index)
    stored = c.table("t")["keys"]
    for table in "t", "copy":
        c.must("restore", table, VAULT + "/t")
        seen.append(c.keys(table))
    is_right = seen == [[LINES[2]]] * 3 and stored == 1 and len(in_force(c, "t")) == 2
    return not is_right, f"it showed {seen}, stored {stored}, and has in force {in_force(c, 't')}"
