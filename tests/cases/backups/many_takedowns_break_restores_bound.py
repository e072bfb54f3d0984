"""A small table has 300 takedowns, each with its ticket's text as the reason. Its restore must commit, within
the bound on sorting bytes. In the control it has 10."""

import json

from cases.backups._vault import VAULT, cluster_with_vault


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"".join(b"org,example)/%d\n" % number for number in range(1000)))
    for number in range(10 if control else 300):
        body = json.dumps({"keys": [f"org,example)/{number}"], "reason": f"ticket {number:03} " * 80})
        headers = {"Content-Type": "application/json"}
        assert c.request(0, "POST", "/v1/tables/t/takedowns", body, headers)[0] == 201
    c.must("backup", "t", VAULT + "/t")
    status, report, said = c.job("restore", "r", VAULT + "/t")
    return status != 0 or report["bytes"]["sort"] > report["sort_bound"], f"exit {status}: {said}"
