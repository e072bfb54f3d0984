"""Five hosts lose power, and two are destroyed. `cluster recover` gives them up, and is then run again, as
by a script that is repeated. The control runs it once.

The second must succeed too, and keep what was committed in between."""

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(5)
    members = [one["machine"] for one in c.config()["etcd"]]
    left = [machine for machine in range(5) if f"m{machine}" in members]
    lost = ",".join(f"n{machine}" for machine in range(5) if machine not in left)
    c.stop(*range(5), kill=True)
    c.start(*left)
    assert wait(lambda: all(c.log(machine).count("serving") == 2 for machine in left), 60)
    words = "cluster", "recover", "--without", lost, "--accept-loss"
    c.must(*words)
    c.must("submit", "t", stdin=b"b\na\n")
    status, _, said = (0, b"", "") if control else c.attempt(*words)
    return status != 0 or c.must("cat", "t") != b"a\nb\n", f"the second recover exits {status}: {said}"
