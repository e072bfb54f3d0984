"""While the disk of etcd's leader hangs, a hand-over leaves the cluster without a leader for about 20 s."""

import signal
import time

from cases.rig.etcd import etcd_leader, share_disks_with_etcd
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(5, own_disks=True)
    share_disks_with_etcd(c)
    sick = etcd_leader(c)
    if control:  # the disk of an etcd member that does not lead
        sick = next(i for member in c.config()["etcd"] if (i := int(member["machine"][1:])) != sick)
    members = {int(member["machine"][1:]) for member in c.config()["etcd"]}
    for _ in range(40):  # so that restarting the leader restarts no etcd member
        if (leader := c.leader_number()) not in members:
            break
        signal_all([c.processes[leader].pid], signal.SIGSTOP)
        time.sleep(6)
        signal_all([c.processes[leader].pid], signal.SIGCONT)
        c.ready()
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"key\n")
    time.sleep(2)
    c.freeze(sick)
    c.must("takedown", "add", "index", "--prefix", "other")  # any write to the catalogue
    time.sleep(3)
    if c.must("cat", "index") != b"key\n" or c.leader_number() != leader or (not control and leader == sick):
        raise RuntimeError("the hung disk alone has disturbed the cluster")
    c.processes[leader].terminate()
    c.processes[leader].wait()
    c.start(leader)
    began = time.time()
    status, keys, errors = c.attempt("cat", "index")
    waited = time.time() - began
    print(errors.strip())
    ended = sum(c.log(i).count("the lease ran out") for i in range(c.size))
    return status != 0 or waited > 9, (
        f"n{sick}'s disk hangs, and n{leader} hands over: cat exited {status} "
        f'after {waited:.1f} s; {ended} terms ended with "the lease ran out"'
    )
