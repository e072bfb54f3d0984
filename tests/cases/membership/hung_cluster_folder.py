"""The mount that has the leader's copy of the cluster's folder hangs, for reads too. For 30 s, which is
longer than a node trusts its secrets, the operator reads and commits through the other hosts, and then
creates a token. In the control nothing hangs, and in the variant a follower's mount does."""

import shutil
import time

from cases.rig.disks import Mount
from cases.rig.hosts import HostCluster


def show(control, follower=False):
    c = HostCluster(4, start=False)
    mounts = [Mount(shutil.move(folder, folder + ".behind"), folder) for folder in map(c.etc, range(4))]
    c.start(*range(4))
    c.ready()
    c.must("submit", "old", "--mirror", "before-commit", stdin=b"a\n")
    if not control:
        mounts[(c.leader_number() + follower) % 4].hang()

    def failure_of(*words):
        status, _, said = c.attempt(*words, stdin=b"b\n", show=True)
        return status != 0 and f"{words[0]} exits {status}: {said[-300:]}"

    def use():
        return failure_of("submit", "new") or failure_of("cat", "old")

    try:
        end, failure = time.monotonic() + 30, None
        while not failure and time.monotonic() < end:
            failure = use()
            time.sleep(5)
        failure = failure or use() or failure_of("token", "create", "--allow", "read") or use()
        return bool(failure), failure or "all commands succeeded"
    finally:
        for mount in mounts:
            mount.resume()
