"""For faults of a machine that a node of a `MachineCluster` shares with its etcd member."""

import http.client
import json
import ssl

from cases.rig.basics import shell


def etcd_leader(c):
    """Asks the cluster's own members, as `etcdctl endpoint status` would."""
    secrets = c.admin + "/secrets"
    tls = ssl.create_default_context(cafile=secrets + "/ca.pem")
    tls.load_cert_chain(secrets + "/cert.pem", secrets + "/key.pem")
    for member in c.config()["etcd"]:
        link = http.client.HTTPSConnection(member["address"], context=tls, timeout=5)
        link.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(link.getresponse())
        if status.get("leader") == status["header"]["member_id"]:
            return int(member["machine"][1:])


def lead_beside_etcds_leader(c):
    for _ in range(40):
        leader = c.leader_number()
        if leader == etcd_leader(c):
            return leader
        c.processes[leader].terminate()
        c.processes[leader].wait()
        c.start(leader)
        c.ready()
    raise RuntimeError("the leader never was on the machine of etcd's leader")


def share_disks_with_etcd(c):
    """As by default. `own_disks` gives only the node's folder a disk of its own."""
    c.kill(*range(c.size))
    for member in c.config()["etcd"]:
        disk, folder = c.disk(int(member["machine"][1:]))
        shell(f"mv {folder} {disk}/etcd && mkdir {folder} && mount --bind {disk}/etcd {folder}")
    c.start(*range(c.size))
    c.ready()
