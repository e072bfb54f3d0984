"""A host is added while n0 is down. n0 returns with its settings' disk full, so it cannot store the new
cluster file. The added host comes to lead, and a `--local` job is submitted at once. In the control the disk
has room.

With one machine at fault, the job commits all keys."""

import shutil

from cases.rig.basics import need_luck, shell
from cases.rig.disks import fill_up
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def let_added_host_lead(spoil):
    """Calls `spoil` with n0's folder. Returns the cluster, and the keys and pattern of its local files."""
    c = HostCluster(4, start=False)
    shell(f"mount -t tmpfs -o size=1M none {c.etc(0)}")
    shutil.copytree(c.admin, c.etc(0), dirs_exist_ok=True)
    c.start(*range(4))
    c.ready()
    keys, pattern = local_files(5)
    c.stop(0)
    c.must("cluster", "add", c.host(4))
    c.install(4)
    c.start(4)
    c.ready()
    spoil(c.etc(0))
    c.start(0)
    c.ready(15, must=False)
    for _ in range(60):
        if (leader := c.leader_number()) not in (None, 4):
            c.stop(leader)
            c.start(leader)
        if c.ready(6, must=False) and c.leader_number() == 4:
            break
    need_luck(c.leader_number() == 4, "n4 never led")
    return c, keys, pattern


def night_under_added_leader(spoil):
    """Returns the exit status, messages and whether the table is whole."""
    c, keys, pattern = let_added_host_lead(spoil)
    status, _, said = c.attempt("submit", "index", "--local", pattern, "--patience", "10s", timeout=70)
    return status, said, status == 0 and c.must("cat", "index") == sorted_lines(keys)


def show(control):
    status, said, is_whole = night_under_added_leader(lambda folder: control or fill_up(folder))
    return not is_whole, f"submit exits {status}: {said[-200:]}"
