"""A `load` that takes over half of the disks is killed in mid-upload, and the leader with it, as when they
share a machine. The load is run again, and must get the dead one's room long before its `--patience`. In the
control, the leader stays."""

import os
import subprocess
import time
from pathlib import Path

from cases.rig.basics import until
from cases.rig.disks import mount_ext4
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

NODES = ["n0", "n1", "n2", "n3"]


def show(control, retry="d", new_leader=True):
    c = LocalCluster(len(NODES))
    for name in NODES:
        c.give_own_disk(name, lambda folder: mount_ext4(folder, 200))
    keys = generate("keys", "binary", "--bytes", "220M")
    client = c.spawn("load", "d", "--patience", "1h", stdin=subprocess.PIPE)
    client.stdin.write(Path(keys).read_bytes())
    client.stdin.flush()
    until(lambda: sum(map(os.path.getsize, c.files("n?"))) > 380 << 20, "the chunks")
    client.kill()
    if new_leader and not control:
        c.kill(old := c.leader())
        c.leader(other_than=old)
        c.start_all()
    time.sleep(35)
    status, _, said = c.attempt("load", retry, keys)
    if status != 0:
        status, _, said = c.attempt("load", retry, keys)
    return status != 0, f"the retry exits {status}: {said[-250:]}"
