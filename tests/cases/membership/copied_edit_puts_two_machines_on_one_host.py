"""An edit gives a node the host of another, but not its `machine`, and is copied to the hosts with no sync.
The node is started. The operator then mends the edit, sends it, and adds a host. In the control the edit is
right from the start.

Two nodes on one machine count as one copy, and a new host is a machine of its own."""

import json

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(7)
    c.must("cluster", "sync")
    c.must("cluster", "replace", "n1")
    config = c.config()
    c.stop(1)
    config["nodes"][1] |= {"address": f"{c.host(0)}:7410", "http_address": f"{c.host(0)}:7411"}
    if not control:
        for file in map(c.file_of, range(7)):
            file.write_text(json.dumps(config))
        c.start(1)
        if not wait(lambda: not c.running(1), 30):
            return True, "n1 runs beside n0 as another machine"
        assert "on the host of n0" in c.log(1)
        for machine in range(7):
            c.file_of(machine).write_text(c.file.read_text())

    config["nodes"][1]["machine"] = "m0"
    c.file.write_text(json.dumps(config))
    c.must("cluster", "sync")
    c.install(1)
    c.start(1)
    c.ready()
    c.must("cluster", "add", c.host(7))
    machines = [node["machine"] for node in c.config()["nodes"]]
    return machines.count(machines[-1]) > 1, f"the machines are {machines}"
