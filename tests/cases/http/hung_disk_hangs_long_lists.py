"""One node's disk is frozen. Well after the node has said so, it is asked for a list of over 64 KiB, and then
for its metrics. Both must be answered. In the control, no disk is frozen."""

from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    c.must("submit", "t", stdin=b"a\n")
    for number in range(30):
        c.must("takedown", "add", "t", "--prefix", f"{number:03}" * 1000)
    node = (c.leader_number() + 1) % 4
    assert len(c.must("takedown", "list", "t", "--json")) > 70_000
    if not control:
        c.freeze(node)
        until(lambda: c.status()["nodes"][node]["disk_hangs"], "the hang to be noticed")
    path = "/v1/tables/t/takedowns"
    with ThreadPoolExecutor(2) as pool:
        lists = list(pool.map(lambda _: c.ask(node, path, token=c.token, timeout=20)[0], range(2)))
    metrics = c.ask(node, "/metrics", timeout=20)[0]
    return {*lists, metrics} != {200}, f"the lists get {lists}, and /metrics then {metrics}"
