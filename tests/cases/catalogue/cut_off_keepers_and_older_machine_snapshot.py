"""As `given-up-disks-and-older-machine-snapshot`, but n2 and n3 were only cut off when they were given up,
so they come back without a restart. They have seen n0 get further than its snapshot. The manual says that
such a machine "does not make up for one that is missing". In the control they are restarted."""

import shutil

from cases.rig.basics import shell, wait
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster
from cases.rig.machines import MachineCluster, plug_in


class Machines(MachineCluster):
    """Each has its own copy of the cluster's folder, and n0 a disk of its own."""

    file_of = HostCluster.file_of

    def node_program(self, machine):
        """In the case's own mount namespace, or the others would keep that disk mounted."""
        return ["nsenter", f"--net=/run/netns/m{machine}", str(self.program)]

    def install(self, machine):
        HostCluster.install(self, machine)
        if machine == 0:
            self.first_disk = Disk(self, 0, 400)


def show(control):
    c = Machines(4)
    c.put("index", [b"old\n"], "--mirror", "before-commit")
    c.stop(0)
    c.first_disk.snapshot()
    shutil.copytree(c.etc(0), c.etc(0) + ".snapshot")
    c.start(0)
    c.ready()
    c.put("since", [b"since\n"], "--mirror", "before-commit")
    c.ready()
    reader = c.client("reader")
    for machine in 2, 3:
        c.rule(machine, f"ip saddr {{ {c.host(0)}, {c.host(1)}, 10.55.0.1 }} drop")
    c.must("cluster", "recover", "--without", "n2,n3", "--accept-loss", show=True)
    c.put("index", [b"new\n"], "--mirror", "before-commit", "--from-scratch")

    # The power fails, so nothing that was on its way arrives.
    c.stop(0, 1, *([2, 3] if control else []), kill=True)
    for machine in 0, 1:
        shell(f"ip link del port{machine} && ip netns del m{machine}")
        plug_in(f"m{machine}", f"port{machine}", c.host(machine))
    shell("for space in m2 m3; do ip -n $space neigh flush all; done; ip neigh flush all")
    c.first_disk.restore()
    shutil.rmtree(c.etc(0))
    shutil.copytree(c.etc(0) + ".snapshot", c.etc(0))
    c.heal()
    c.start(0, 2, 3)
    wait(c.leader_number, 25)
    status, out, said = c.attempt("cat", "index", at=reader, timeout=20)
    return status == 0 and out != b"new\n", f"'new' was confirmed; cat exits {status} with {out!r} {said}"
