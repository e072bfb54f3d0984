"""Of three machines one is cut off, one returns to a snapshot that has its memory, and the third dies.

The snapshot is the machine itself, stopped. A twin, on a copy of its disk, does what it did afterwards."""

import signal
import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.disks import Disk, mount_image
from cases.rig.machines import MachineCluster, plug_in
from cases.rig.processes import signal_all


class OneDiskCluster(MachineCluster):
    image = None

    def start(self, *machines, **options):
        self.image = self.image or Disk(self, 0).image
        super().start(*machines, **options)


def start_twin(c):
    shell(f"sync -f {c.disk(0)[0]} && cp --sparse=always {c.image} twin.img")
    mount_image("twin.img", "twin")
    plug_in("m9", "port9", c.host(0))
    address = shell("ip netns exec m0 cat /sys/class/net/eth0/address").strip()
    shell(f"ip -n m9 link set eth0 address {address}")
    mounts = "".join(f"mount --bind twin/{folder.rsplit('/')[-1]} {folder}; " for folder in c.disk(0))
    node = f"exec {c.program} node --cluster {c.file} --name n0 2>twin.log"
    subprocess.Popen(["ip", "netns", "exec", "m9", "sh", "-ec", mounts + node])


def show(control, long_cut=False):
    c = OneDiskCluster(3)
    c.must("submit", "t", "-", "--mirror", "before-commit", stdin=b"old\n")
    time.sleep(2)
    shell("ip link set port0 nomaster")
    signal_all(c.pids(0), signal.SIGSTOP)
    start_twin(c)
    time.sleep(10)
    until(lambda: all(node["caught_up"] for node in c.ready()["nodes"]), "the twin")
    shell("ip link set port2 nomaster")
    c.must("takedown", "add", "t", "--prefix", "old")
    time.sleep(95 if long_cut else 0)
    c.kill(1)
    if not control:
        signal_all(c.pids(9), signal.SIGKILL)
        shell("ip link set port9 nomaster && ip link set port0 master hub")
        signal_all(c.pids(0), signal.SIGCONT)
    shell("ip link set port2 master hub")
    for _ in range(2):
        status, out, said = c.attempt("cat", "t")
        if status == 0:
            break
    return out != b"", f"after a takedown of its only key, cat exits {status} with {out!r}: {said}"
