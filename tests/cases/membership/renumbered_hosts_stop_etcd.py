"""Two hosts get new addresses, one after the other, and the old ones are gone. For each, the operator stops
the node, edits its `address` and `http_address`, runs `cluster sync`, copies the folder to the host and
starts the node, which shows as up. Both have an etcd member. In the control neither has.

An edit may give a node another host, and a cluster whose nodes are all up serves."""

import json

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


class AddressedCluster(HostCluster):
    """Its addresses are on the loopback device of the case's namespace, from which they can be taken."""

    def host(self, machine):
        return f"10.9.0.{machine + 1}"


def show(control):
    for host in range(5):
        shell(f"ip address add 10.9.0.{host + 1}/32 dev lo")
    c = AddressedCluster(5)
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    for node in [node for node in range(5) if (node in members) != control][:2]:
        c.stop(node)
        old, new = c.host(node), c.host(node + 10)
        shell(f"ip address del {old}/32 dev lo && ip address add {new}/32 dev lo")
        c.must("cluster", "sync")
        config = c.config()
        config["nodes"][node] |= {"address": f"{new}:7400", "http_address": f"{new}:7401"}
        c.file.write_text(json.dumps(config))
        c.must("cluster", "sync", show=True)
        shell(f"cp -a {c.admin}/. {c.etc(node)}")
        c.start(node)
        wait(lambda: c.status()["nodes"][node]["state"] == "up", 15)
        c.attempt("cluster", "status", show=True)
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    return status != 0, f"with all nodes running, a write exits {status}: {said[-200:]}"
