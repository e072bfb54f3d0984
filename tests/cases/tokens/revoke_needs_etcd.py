"""Two of etcd's three hosts are down, but four of six keepers run. The operator revokes a token, which needs
only most keepers. In the control the two keepers that are down have no etcd member."""

import time

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(6)
    token = c.must("token", "create", "--allow", "read", "--name", "leaked").decode().strip()
    members = [int(one["machine"][1:]) for one in c.config()["etcd"]]
    c.stop(*[machine for machine in range(6) if (machine in members) != control][:2], kill=True)
    time.sleep(8)  # until the leader's lease has run out
    status, _, said = c.attempt("token", "revoke", "leaked", timeout=150)
    return status != 0, f"the token gets {c.http_statuses(token)}; revoke exits {status}: {said[-300:]}"
