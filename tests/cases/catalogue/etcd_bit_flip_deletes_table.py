"""One bit flips in the database of ONE etcd member. Its machine is restarted, and the leader changes.
`takedown` flips a bit of a takedown's prefix, in place of a table's record."""

import glob
import os
import re
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control, takedown=False):
    c = HostCluster(4)
    keys = url_lines("real", 20000)
    c.put("index", keys, "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,real07)")
    want = sorted_lines([key for key in keys if not key.startswith(b"org,real07)")])
    time.sleep(2)

    def segments():
        return len(glob.glob(c.data + "/n*/data/*/segment-*"))

    before = segments()
    c.stop(0)
    path = c.data + "/etcd-m0/member/snap/db"
    needle, at = (b"table/index", 4) if not takedown else (b"org,real07)", 9)
    # The file also has freed pages with older images of the same record. They are never read.
    places = [found.start() + at for found in re.finditer(re.escape(needle), open(path, "rb").read())]
    if not places:
        raise RuntimeError("the record is not in the database")
    with open(path, "r+b") as file:
        for place in [] if control else places:
            byte = os.pread(file.fileno(), 1, place)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), place)
    c.start(0)
    c.ready()
    c.stop(3)  # so that it does not remember that this member was down
    c.start(3)
    c.ready()
    # Machines restart one at a time, until n3 leads, which asks this member first.
    for _ in range(40):
        if (leader := c.leader_number()) == 3:
            break
        c.stop(leader)
        c.start(leader)
        c.ready()
    else:
        raise RuntimeError("n3 never came to lead")
    say(f"n{leader} leads; tables {c.tables()}")
    first = c.attempt("cat", "index")
    if not takedown:
        time.sleep(45)  # a new leader deletes nothing for 30 s
    say(f"segment files on all machines: {before} before, {segments()} now")
    # The manual's remedy for a damaged etcd: it is rebuilt from the keepers.
    c.stop(*range(4))
    for folder in glob.glob(c.data + "/etcd-*"):
        os.rename(folder, folder + ".away")
    c.start(*range(4))
    if not c.ready(25, must=False):
        c.show_events(0, "", 4)
    code, out, err = c.attempt("cat", "index")
    if first[:2] == (code, out) == (0, want):
        return False, "the table is whole"
    return True, (
        f"cat exited {first[0]} with {first[1].count(b'org,real07)')} taken-down keys; {segments()} "
        f"of {before} segment files are left; with etcd rebuilt from the keepers, "
        f"cat exits {code} with {out.count(b'org,real07)')}: {err.strip()[:90]}"
    )
