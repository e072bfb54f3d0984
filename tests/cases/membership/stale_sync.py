"""A client runs `cluster sync` once while it cannot reach the cluster, and once more later. It edits
nothing."""

import time

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    night = ("submit", "index", "--local", pattern)
    c.must(*night)
    c.must("cluster", "drain", "n3", "--retire", show=True)
    laptop = c.client("laptop")  # a client's copy, quite up to date

    c.stop(*range(4))  # maintenance; a client that is offline sees the same
    if not control:
        c.attempt("cluster", "sync", at=laptop, show=True)
    c.start(*range(4))
    c.ready()

    c.must("cluster", "drain", "n3", "--undo", show=True)
    c.attempt("cluster", "sync", at=laptop, show=True)
    time.sleep(1)
    retired = [i for i in range(4) if c.config(c.etc(i))["nodes"][3]["retired"]]
    c.attempt("cluster", "status", show=True)
    code = c.attempt(*night, show=True)[0]
    got = c.must("cat", "index")
    if got == sorted_lines(keys) and not retired:
        return False, "n3 stays in service, and the table has all keys"
    return True, (
        f"the client's sync undid `drain --undo` on {len(retired)} hosts; the "
        f"next night exited {code} with {len(got.splitlines())} of {len(keys)} keys"
    )
