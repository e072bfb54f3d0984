"""Nodes run under their own account, on 8 GB of ext4 with its default reserve for root. The disks fill
up, and a daemon of root's then logs 350 MB more, as journald would within days. The machines are restarted
one at a time, and the operator removes tables. In the control, root writes nothing. With `inodes`, the
disks have room, but another program has used up their inodes.

On full disks "`rm` still works, because keepers and etcd members reserve a little space"."""

import os
import shutil

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, say, shell, until
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster, ServiceCluster
from cases.rig.inputs import url_lines


class OnLargerDisks(ServiceCluster):
    def __init__(self):
        os.chmod(ROOT, 0o755)
        HostCluster.__init__(self, 3, program=shutil.copy(BINARY, ROOT + "/prefixsort"), start=False)
        self.tops = [f"{ROOT}/disk{machine}" for machine in range(3)]
        for machine, top in enumerate(self.tops):
            make_ext4(top + ".img", 8000, "-b 4096 -N 2000 -J size=8")
            mount_image(top + ".img", top)
            for folder in self.disk(machine):
                inside = f"{top}/{os.path.basename(folder)}"
                shell(f"mkdir -p {inside} {folder} && mount --bind {inside} {folder}")
            self.give(f"{top} {self.etc(machine)}")
        self.start(0, 1, 2)
        self.ready()

    def fill(self, top):
        """As far as the nodes' account can."""
        account = " ".join(self.node_program(0)[:-1])
        disk = os.statvfs(top)
        shell(f"{account} fallocate -l {disk.f_bavail * disk.f_frsize - 4_000_000} {top}/most")
        shell(f"{account} dd if=/dev/zero of={top}/filler bs=4k; sync -f {top}", check=False)
        shell(f"{account} dd if=/dev/zero of={top}/rest bs=4k oflag=sync", check=False)


def show(control, inodes=False):
    c = OnLargerDisks()
    names = [f"night-{number}" for number in range(20)]
    for name in ["index", *names]:
        c.put(name, url_lines(name, 200), "--mirror", "before-commit")
    until(lambda: all(os.path.exists(c.disk(machine)[1] + "/reserve") for machine in range(3)), "reserves")

    def spoil(top):
        if inodes:
            shell(f"cd {top} && seq -f mail-$$-%g 3000 | xargs touch", check=False)
        elif not os.path.exists(top + "/syslog"):
            shell(f"fallocate -l 350MB {top}/syslog && sync -f {top}")

    for top in c.tops:
        if not inodes:
            c.fill(top)
        if not control:
            spoil(top)
    c.must("cat", "index")
    for machine in range(3):
        c.stop(machine)
        if not control:
            spoil(c.tops[machine])
        c.start(machine)
        c.ready(8, must=False)
        say(f"after the restart of n{machine}, etcd is", [one["state"] for one in c.status()["etcd"]])
    for done, name in enumerate(names):
        status, _, said = c.attempt("rm", name)
        if status != 0:
            c.show_events(0, "etcd_exited", 1)
            return True, f"with all nodes running, after {done} tables, rm exits {status}: {said[-250:]}"
    return False, "all were removed"
