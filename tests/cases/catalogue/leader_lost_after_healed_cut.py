"""Of three machines, the two followers are cut off from each other for 14 s. Six seconds after that has
healed, `cluster status` shows all nodes up and all keepers caught up. Only then does the leader's machine
lose power. With one machine down the cluster must serve. `whole`: one follower is cut off from everyone,
which shows it only at times. In the control, there was no cut."""

import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control, whole=False):
    c = MachineCluster(3)
    c.must("submit", "t", "-", "--mirror", "before-commit", stdin=b"key\n")

    def calm_leader():
        now = c.status()
        is_calm = now.get("leader") and c.is_ready(now) and all(node["caught_up"] for node in now["nodes"])
        return is_calm and now["leader"]

    leader = int(until(calm_leader, "a calm cluster")[1:])
    one, other = (leader + 1) % 3, (leader + 2) % 3
    time.sleep(2)
    if whole and not control:
        shell(f"ip link set port{one} nomaster")
    elif not control:
        c.rule(one, f"ip saddr {c.host(other)} drop")
        c.rule(other, f"ip saddr {c.host(one)} drop")
    time.sleep(14)
    c.heal()
    shell(f"ip link set port{one} master hub")
    time.sleep(6)
    leader = int(until(calm_leader, "the cluster to be whole again")[1:])
    shell(f"ip link set port{leader} nomaster")
    c.kill(leader)
    status, out, said = c.attempt("cat", "t")
    return out != b"key\n", f"cat exits {status}: {said[-250:]}"
