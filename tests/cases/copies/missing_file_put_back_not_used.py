"""Both copies of a range are gone when their nodes start. A file that is put back must be used."""

import os
import shutil
import time

from cases.rig.basics import say, wait
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, has_two_copies_of_all, node_of


def show(control):
    c = LocalCluster(5)
    want = digest_of(url_file("in", "10M"))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    wait(has_two_copies_of_all, 20)
    time.sleep(2)
    paths = list(copies().values())[1]
    shutil.copy(paths[0], "backup")
    if not control:  # the control loses the same files while the nodes run
        c.must("cluster", "down")
    for path in paths:
        os.remove(path)
    if not control:
        c.start_all()
    c.attempt("verify", "t")
    assert wait(lambda: c.table("t")["unreadable"], 30), "the damage cost no range"
    name = os.path.basename(paths[0])
    say("log lines that name the file:", sum(len(c.log_lines("n%d" % number, name)) for number in range(5)))
    shutil.copy("backup", paths[0])
    if wait(lambda: c.is_safe("t"), 75, 1) and c.digest("t") == want:
        return False, "the range is back"
    status = c.attempt("verify", "t")[0]
    c.kill(node_of(paths[0]))
    c.start_all()
    healed = wait(lambda: c.is_safe("t"), 30, 1) and c.digest("t") == want
    return (
        True,
        f"75 s after the file was put back the table is UNREADABLE, and "
        f"verify exits {status}; a restart of the node heals it: {healed}",
    )
