"""Nodes run under their own account, on ext4 with its default reserve for root. The disks fill up, and a
daemon of root's then logs 64 KiB more, as journald would. All nodes are restarted. In the control, root
writes nothing.

On full disks "`rm` still works, because keepers and etcd members reserve a little space"."""

import os
import shutil

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, say, shell, wait
from cases.rig.disks import make_ext4, mount_image
from cases.rig.hosts import HostCluster, ServiceCluster
from cases.rig.inputs import url_lines


class OnOwnDisks(ServiceCluster):
    def __init__(self):
        os.chmod(ROOT, 0o755)
        HostCluster.__init__(self, 3, program=shutil.copy(BINARY, ROOT + "/prefixsort"), start=False)
        self.tops = [f"{ROOT}/disk{machine}" for machine in range(3)]
        for machine, top in enumerate(self.tops):
            make_ext4(top + ".img", 300, "-b 4096")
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
        shell(f"{account} dd if=/dev/zero of={top}/filler bs=4k; sync -f {top}", check=False)
        shell(f"{account} dd if=/dev/zero of={top}/rest bs=4k oflag=sync", check=False)


def show(control):
    c = OnOwnDisks()
    c.put("index", url_lines("a", 50_000), "--mirror", "before-commit")
    assert wait(lambda: all(os.path.exists(c.disk(machine)[1] + "/reserve") for machine in range(3)), 20)
    for top in c.tops:
        c.fill(top)
        if not control:
            shell(f"head -c 65536 /dev/zero > {top}/syslog && sync -f {top}")
    c.must("cat", "index")
    c.stop(0, 1, 2)
    for _ in range(3):  # as systemd would
        c.start(0, 1, 2)
        if c.ready(10, must=False):
            break
    running = [c.running(machine) for machine in range(3)]
    say(c.log(0)[-400:], shell(f"ls -l {c.disk(0)[0]}/catalog/reserve {c.disk(0)[1]}/reserve"))
    status, _, said = c.attempt("rm", "index")
    return status != 0, f"nodes run: {running}; rm exits {status}: {said[-200:]}"
