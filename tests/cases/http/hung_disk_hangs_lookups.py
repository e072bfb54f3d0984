"""One node's disk is frozen. Well after the node has said so, clients send it look-ups for 200 KB each,
as a balancer would that goes by `/healthz`. Each must be answered, or refused with 503 so that it can go to
another node, and so must a look-up of one key. In the control, no disk is frozen."""

from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import until
from cases.rig.inputs import captures
from cases.rig.machines import MachineCluster

KEYS = "/v1/tables/t/keys?prefix=org,example)/page/"


def show(control):
    c = MachineCluster(4, own_disks=True)
    c.must("submit", "t", "--mirror", "before-commit", stdin=captures(100000))
    node = (c.leader_number() + 1) % 4
    if not control:
        c.freeze(node)
        until(lambda: c.status()["nodes"][node]["disk_hangs"], "the hang to be noticed")
    with ThreadPoolExecutor(40) as pool:
        large = list(pool.map(lambda _: c.ask(node, KEYS + "55", timeout=35)[0], range(40)))
    small = c.ask(node, KEYS + "55555", timeout=15)[0]
    health = c.ask(node, "/healthz")[0]
    return 0 in large or small == 0, (
        f"{large.count(0)} of 40 look-ups had no answer after 35 s (statuses: {set(large) - {0}}); "
        f"one of a single key then gets {small or 'none'}, and /healthz {health}"
    )
