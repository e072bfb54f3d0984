"""One etcd member's log has its first sector zeroed. `empty` leaves the log with no bytes, and `database`
cuts the database short."""

import glob
import os
import time

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control, empty=False, database=False):
    c = HostCluster(4)
    c.put("index", url_lines("real", 1000), "--mirror", "before-commit")
    time.sleep(1)
    c.stop(0)
    (log,) = glob.glob(c.data + "/etcd-m0/member/wal/*.wal")
    if control:
        pass
    elif not empty and not database:
        with open(log, "r+b") as file:
            file.write(bytes(4096))
    elif empty:
        os.truncate(log, 0)
    else:
        os.truncate(c.data + "/etcd-m0/member/snap/db", 16384)
    c.start(0)
    if c.ready(60, must=False):
        return False, "the member serves again"
    c.show_events(0, "etcd_", 2)
    return (
        True,
        f"after 60 s the members are {[one['state'] for one in c.status()['etcd']]}, "
        f"and it has exited {c.log(0).count('etcd_exited')} times",
    )
