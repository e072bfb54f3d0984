"""Before the first start, an edit gives a node the host of another, but not its `machine`. In the control the
host is a new one.

Two nodes on one machine count as one copy."""

import json

from cases.rig.basics import until
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4, start=False)
    config = c.config()
    host = c.host(9 if control else 0)
    config["nodes"][3] |= {"address": f"{host}:7410", "http_address": f"{host}:7411"}
    c.file.write_text(json.dumps(config))
    c.install(3)
    c.start(3)
    until(lambda: not c.running(3) or "is serving" in c.log(3), "n3 to start or stop")
    is_refused = "on the host of n0" in c.log(3)
    return is_refused == control, f"n3 is refused: {is_refused}"
