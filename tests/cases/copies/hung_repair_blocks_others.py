"""One disk hangs, and a machine is lost. Repairs between healthy nodes must go on."""

import glob
import os
import signal
import time

from cases.rig.basics import need_luck, say, wait
from cases.rig.disks import mount_bindfs
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster, has_two_copies_of_all
from cases.rig.processes import processes_with

HUNG = "n6"


def show(control):
    c = LocalCluster(7)
    c.give_own_disk(HUNG, mount_bindfs)
    for seed in (1, 2):
        c.must(
            "submit",
            "t",
            "--from-scratch",
            "--shared",
            os.path.abspath(url_file("in%d" % seed, "20M", seed)),
            "--mirror",
            "before-commit",
        )
    wait(has_two_copies_of_all, 20)
    time.sleep(3)
    leader = c.status()["leader"]

    def shared(node):
        return sum(node in two and HUNG in two for two in c.holders("t"))

    lost = max((node for node in ("n0", "n1", "n2", "n3", "n4", "n5") if node != leader), key=shared)
    need_luck(shared(lost) and leader != HUNG, "no machine shares a range with the disk that is to hang")
    jobs = {one["version"]: one["job"] for one in c.json("versions", "t", "--json")["versions"]}
    say("leader", leader, "| destroying", lost, "which shares", shared(lost), "current ranges with", HUNG)

    def alone(job):  # ranges whose only copy is on a healthy node
        healthy = [
            os.path.basename(path)
            for node in range(6)
            for path in glob.glob("cluster/n%d/data/%s/segment-*" % (node, job))
        ]
        hung = [os.path.basename(path) for path in glob.glob(f"behind-bindfs/data/{job}/segment-*")]
        return sum((healthy + hung).count(name) == 1 for name in healthy)

    def waiting():
        return {number: alone(job) for number, job in jobs.items()}

    disk = [] if control else processes_with("bindfs")
    try:
        for pid in disk:
            os.kill(pid, signal.SIGSTOP)
        c.destroy_machine(lost)
        say("ranges with one copy, on a healthy node, by version:", waiting())
        healed = wait(lambda: not any(waiting().values()), 120, 1)
        left = waiting()
    finally:
        for pid in disk:
            os.kill(pid, signal.SIGCONT)
    if healed:
        return False, "every copy on a healthy node got a second one"
    released = wait(lambda: not any(waiting().values()), 30, 1)
    return (
        True,
        f"after 120 s these ranges on healthy nodes still have one copy, by "
        f"version: {left}; repaired once the disk was released: {bool(released)}",
    )
