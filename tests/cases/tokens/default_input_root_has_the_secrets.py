"""A cluster is set up as docs/nightly.md says, on one of its hosts, but with the default input root. That is
the folder where `cluster init` ran, and left the secrets. A token that may write one table must not get the
cluster's own token by naming that file as input. In the control --input-root names another folder."""

import json
import os
import shutil

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster


def show(control):
    c, home = HostCluster(3, start=False), ROOT + "/home"
    os.makedirs(home + "/cdx")
    options = ["--hosts", ",".join(map(c.host, range(3))), "--data-dir", c.data, "--memory", "128M"]
    options += ["--input-root", home + "/cdx"] if control else []
    c.must("cluster", "init", "--dir", "my-cluster", "--threads", 1, *options, cwd=home)
    shutil.rmtree(c.admin)
    shutil.copytree(home + "/my-cluster", c.admin)
    for machine in range(3):
        c.install(machine)
    c.start(0, 1, 2)
    c.ready()

    weak = c.must("token", "create", "--allow", "write", "--table", "t").decode().strip()
    job = json.dumps({"table": "t", "local": home + "/my-cluster/secrets/token", "nodes": "n0"})
    status, body, _ = c.ask(0, "/v1/jobs", "POST", job, token=weak)
    if status == 202:
        c.ask(0, f"/v1/jobs/{json.loads(body)['job']}?wait=20s", token=weak)
    has_it = c.token.encode() in c.ask(0, "/v1/tables/t/keys", token=weak)[1]
    return has_it, f"the job gets {status}; the table has the cluster's own token: {has_it}"
