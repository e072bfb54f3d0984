"""All data disks fill up shortly before etcd's next snapshot."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import ROOT, say
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines, write


def show(control):
    c = HostCluster(4, start=False)
    disks = [Disk(c, i) for i in range(4)]
    c.start(*range(4))
    c.ready()
    keys = url_lines("a", 5000)
    c.put("index", keys, "--mirror", "before-commit")
    c.put("big", url_lines("b", 200000), "--mirror", "before-commit")
    for night in range(2):
        c.put("small", url_lines("c", 10, night), "--mirror", "before-commit")

    def entries():
        return int((c.etcd_status(0) or {}).get("raftIndex", 0))

    with ThreadPoolExecutor(3) as pool:  # ordinary writes, which age the cluster
        for _ in range(400):
            if entries() >= (1000 if control else 4975):
                break
            list(
                pool.map(
                    lambda k: c.attempt("rollback", "small", 1 + k % 2), range(30 if entries() < 4900 else 5)
                )
            )
    more = write(ROOT + "/more", url_lines("d", 1000))
    say("etcd has", entries(), "log entries; now the disks fill")
    for disk in disks:
        disk.fill()
    for tries in range(1, 13):  # a job that is retried, and fails for lack of space
        c.attempt("submit", "other", "--shared", more, timeout=15, show=tries == 1)
        if not entries():
            break
    say(f"after {tries} submits, etcd has", entries() or "no", "log entries")
    time.sleep(8)
    removed = c.attempt("rm", "big", show=True)[0]
    read = c.attempt("cat", "index", timeout=40)
    c.show_events(0, "etcd_", 3)
    for disk in disks:
        disk.free()
    start = time.time()
    back = c.ready(90, must=False) and c.attempt("cat", "index")[1] == sorted_lines(keys)
    after = (
        f"with space freed by hand it {'is whole' if back else 'is STILL NOT whole'} "
        f"after {time.time() - start:.0f} s"
    )
    return removed != 0 or not back, f"on full disks rm exits {removed} and cat {read[0]}; {after}"
