"""All machines have a snapshot of Monday, and one that has an etcd member also has one of Tuesday. All are
rolled back to Monday, and the cluster commits a table and a takedown. Then the power fails, and that machine
comes back from its latest snapshot, which is Tuesday's. In the control it comes back from Monday's.

It shows most often if no node led as the power failed, or on Tuesday, so the nodes are first paused. It also
depends on who is elected, so the last step is tried a few times, from the same disks.

A confirmed write survives any one machine that returns from a backup or a snapshot."""

import glob
import os
import signal
import time

from cases.rig.basics import AT_END, ROOT, say, shell
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)


class SnapshotCluster(HostCluster):
    """Each machine has one disk, with its node's folder, etcd's and its copy of the cluster's."""

    def __init__(self, size=len(NODES)):
        super().__init__(size, start=False)
        AT_END.callback(shell, f"umount -l {self.data}/* {self.folder}/config-? {ROOT}/disk?", check=False)
        for node in range(size):
            make_ext4(f"now{node}.img", 300)
            self.attach(node)
            shell(f"cp -a {self.admin}/. {self.etc(node)}")

    def places(self, node):
        return [*self.disk(node), self.etc(node)]

    def attach(self, node):
        mount_image(f"now{node}.img", disk := f"{ROOT}/disk{node}")
        for at, folder in enumerate(self.places(node)):
            os.makedirs(f"{disk}/{at}", exist_ok=True)
            shell(f"mkdir -p {folder} && mount --bind {disk}/{at} {folder}")

    def copy_disks(self, source, target, nodes=None):
        self.stop(*range(self.size))
        for node in nodes or range(self.size):
            shell(f"umount {' '.join(self.places(node))} {ROOT}/disk{node}")
            shell(f"rm -f {target}{node}.img && cp --sparse=always {source}{node}.img {target}{node}.img")
            self.attach(node)

    def start_all(self, seconds=60, must=True):
        self.start(*range(self.size))
        return self.ready(seconds, must)

    def end_without_leader(self):
        """The nodes pause for so long that the leader's lease ends, and then the power fails."""
        for node in NODES:
            self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(6)
        self.kill(*NODES)

    def look(self):
        return self.tables(), len(self.attempt("cat", "index", timeout=20)[1].splitlines())


def show(control):
    c = SnapshotCluster()
    c.start_all()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    c.copy_disks("now", "monday")
    c.start_all()
    for _ in range(5):
        c.put("mistake", url_lines("m", 10))
    c.end_without_leader()
    c.copy_disks("now", "tuesday", [0])

    c.copy_disks("monday", "now")
    c.start_all()
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = after = c.look()
    c.end_without_leader()
    c.copy_disks("now", "wednesday")

    end = time.monotonic() + 30
    while after == before and time.monotonic() < end:
        c.copy_disks("wednesday", "now", NODES[1:])
        c.copy_disks("monday" if control else "tuesday", "now", [0])
        c.start(0)
        time.sleep(0.8)
        status = c.start_all(6, must=False)
        after = c.look() if c.leader_number() is not None else before
        say("leader:", status and status["leader"], after)
    if after != before:
        time.sleep(8)
        after = c.look()
    kept = len(glob.glob(f"{c.data}/n*/later-records"))
    return before != after, (
        f"tables and keys of index: {before} before, and {after} after; {kept} nodes have later-records"
    )
