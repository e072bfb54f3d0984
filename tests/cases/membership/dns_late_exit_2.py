"""A node starts while the name server does not answer yet, as after a power cut."""

import json
import os
import subprocess
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


class NamedHosts(HostCluster):
    def host(self, machine):
        return f"host{machine}"


def show(control):
    def put(path, content):
        with open(f"{ROOT}/{os.path.basename(path)}", "w") as file:
            file.write(content)

    known = "127.0.0.1 localhost\n" + "".join(f"10.9.9.{10 + i} host{i}\n" for i in range(3))
    for path, content in (("/etc/hosts", known), ("/etc/resolv.conf", "nameserver 127.0.0.1\n")):
        put(path, content)
        subprocess.run(["mount", "--bind", f"{ROOT}/{os.path.basename(path)}", path], check=True)
    for i in range(3):
        subprocess.run(["ip", "address", "add", f"10.9.9.{10 + i}/32", "dev", "lo"], check=True)
    c = NamedHosts(3, start=False)
    file = c.config()
    for i, member in enumerate(file["etcd"]):  # the hosts share one network stack here
        for at, field in enumerate(("address", "peer_address", "beacon_address")):
            member[field] = f"host{i}:{7500 + 10 * i + at}"
    with open(c.admin + "/cluster.json", "w") as out:
        json.dump(file, out)
    for i in range(3):
        c.install(i)
    c.start(0, 1, 2)
    c.ready()
    c.put("index", url_lines("a", 1000))
    c.stop(0, 1, 2, kill=True)

    if not control:
        put("/etc/hosts", "127.0.0.1 localhost\n")  # the names are now up to the name server, which is down
    c.start(0, 1, 2)
    given_up = {}
    for second in range(0, 40, 2):  # Restart=always, RestartSec=2, RestartPreventExitStatus=2
        time.sleep(2)
        if second == 4:
            put("/etc/hosts", known)
        for i in range(3):
            if not c.running(i) and c.processes[i].returncode == 2:
                given_up[i] = c.log(i).splitlines()[-1].strip()
            elif not c.running(i):
                c.stop(i)
                c.start(i)
    if c.attempt("cat", "index", show=True)[0] == 0:
        return False, "the cluster came back by itself"
    return True, f"{len(given_up)} of 3 nodes exited with 2, which the unit never restarts: {given_up.get(0)}"
