"""Of seven machines, one has long been switched off. The leader is then killed three times, and the shortest
wait for a read counts. In the control, no machine is off."""

import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(7)

    def leader():
        return int(until(lambda: c.status().get("leader"), "a leader", 120)[1:])

    members = {int(member["machine"][1:]) for member in c.config()["etcd"]}
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"key\n")
    dead = max(set(range(c.size)) - members - {leader()})
    if not control:
        shell(f"ip link set port{dead} nomaster")
        c.kill(dead)
    waits = []
    for turn in range(3):
        time.sleep(12 if turn else 15)  # until the dead one is given up, and its copies are replaced
        killed = leader()
        c.processes[killed].kill()
        began = time.time()
        status, keys, said = c.attempt("cat", "index")
        if (status, keys) != (0, b"key\n"):
            return True, f"after the leader was killed, cat gave {status} and {keys!r}: {said[-200:]}"
        waits.append(round(time.time() - began, 1))
        c.kill(killed)
        c.start(killed)
    return min(waits) > 7.5, f"after the leader was killed, reads waited {waits} s"
