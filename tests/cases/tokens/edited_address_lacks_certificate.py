"""In a cluster with TLS, a node is given a new address: the operator edits the cluster file, runs
`cluster sync` and restarts it. In the control the edit only changes its port.

A change reaches all nodes, and every node serves HTTPS under a certificate that clients can check with
`ca.pem`."""

import json
import ssl
import urllib.request

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4, start=False)
    c.file.write_text(json.dumps(c.config() | {"tls": True}))
    for machine in range(4):
        c.install(machine)
    c.start(*range(4))
    c.ready()
    c.stop(3)
    c.must("cluster", "sync")
    config, host = c.config(), c.host(3 if control else 9)
    config["nodes"][3] |= {"address": f"{host}:7500", "http_address": f"{host}:7501"}
    c.file.write_text(json.dumps(config))
    said = c.attempt("cluster", "sync", show=True)[2]
    c.start(3)
    c.ready()
    tls = ssl.create_default_context(cafile=c.admin + "/secrets/ca.pem")
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    opener = urllib.request.build_opener(*handlers)
    try:
        return False, f"/healthz gives {opener.open(f'https://{host}:7501/healthz', timeout=10).status}"
    except OSError as error:
        return "certificate" not in said, f"sync gave no warning, and HTTPS fails: {error}"
