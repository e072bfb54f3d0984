"""A host is added while n0 is down. n0 returns with its settings' disk full, so it cannot store the new
cluster file. It gets 60 chances to lead."""

import shutil
import subprocess

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4, start=False)
    disk = c.etc(0)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "none", disk], check=True)
    try:
        shutil.copytree(c.admin, disk, dirs_exist_ok=True)
        c.start(*range(4))
        c.ready()
        keys, pattern = local_files(5)
        c.stop(0)
        c.must("cluster", "add", c.host(4), show=True)
        c.install(4)
        c.start(4)
        c.ready()
        if not control:
            subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
        c.start(0)
        c.ready(15, must=False)
        for _ in range(60):  # machines restart one at a time
            if (leader := c.leader_number()) == 0:
                break
            if leader is not None:
                c.stop(leader)
                c.start(leader)
            c.ready(6, must=False)
        code = c.attempt("submit", "index", "--local", pattern, "--patience", "20s", show=True)[0]
        c.show_events(0, "cluster_file", 1)
        got = c.must("cat", "index")
        return (
            got != sorted_lines(keys),
            f"submit exits {code}, and the table has {got.count(b'org,')} "
            f"of {len(keys)} keys, {got.count(b'host4-')} of them from n4",
        )
    finally:
        c.stop(*range(5), kill=True)
        subprocess.run(["umount", "-l", disk])
