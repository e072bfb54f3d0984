"""A node is retired and taken back. A client whose copy of the cluster file is from in between then loads."""

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    c.must("cluster", "drain", "n3", "--retire", show=True)
    cron = c.client("cron")
    c.must("cluster", "drain", "n3", "--undo", show=True)
    if control:
        c.must("cluster", "sync", at=cron, show=True)
    if c.attempt("load", "night", "--local", pattern, at=cron, show=True)[0] != 0:
        return False, "the load was refused"
    c.must("submit", "loaded", "--dataset", "night", at=cron)
    c.must("submit", "direct", "--local", pattern, at=cron)
    loaded, direct = c.must("cat", "loaded"), c.must("cat", "direct")
    counts = (
        f"`load --local` gave {len(loaded.splitlines())} of {len(keys)} keys with "
        f"exit 0, `submit --local` from the same copy {len(direct.splitlines())}"
    )
    return loaded != sorted_lines(keys), counts
