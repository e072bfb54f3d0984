"""As `add-makes-dead-node-keeper`: a host in a third rack is added while the newest one is down. In the
control that one runs. `elects`: the leader is restarted in between.

A node that has died is not made a keeper, even if that would save a rack."""

import json

from cases.rig.hosts import HostCluster


def show(control, elects=False):
    c = HostCluster(6, start=False)
    config = c.config()
    for node, rack in zip(config["nodes"], "aaaaba"):
        node["rack"] = rack
    c.file.write_text(json.dumps(config))
    for node in range(6):
        c.install(node)
    c.start(*range(6))
    c.ready()
    c.must("cluster", "add", c.host(6), "--rack", "b")
    c.install(6)
    c.start(6)
    while c.ready()["leader"] == "n6":
        c.stop(6)
        c.ready()
        c.start(6)
    assert "n6" not in c.config()["keepers"]
    if not control:
        c.kill(6)
    if elects:
        c.stop(leader := c.leader_number())
        c.start(leader)
        c.ready()
    c.must("cluster", "add", c.host(7), "--rack", "c")
    keepers = c.config()["keepers"]
    return ("n6" in keepers) != control, f"the keepers are {keepers}"
