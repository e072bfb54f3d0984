"""Nodes run under their own account. The operator runs cluster rotate with sudo on the leader's host."""

import os
import shutil
import time

from cases.rig.basics import ROOT, say
from cases.rig.hosts import ServiceCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = ServiceCluster(4)
    keys = url_lines("a", 1000)
    c.put("index", keys, "--mirror", "before-commit")
    host = c.ready() and c.leader_number()
    other = c.etc((host + 1) % 4)
    key = shutil.copy(c.admin + ".ca-key.pem", ROOT + "/authority.pem")
    if control:  # the same command, as the nodes' account
        os.mkdir(ROOT + "/own")
        key = shutil.move(key, ROOT + "/own")
        c.give(ROOT + "/own")
    code = c.on_host(host, "cluster", "rotate", "--authority-key", key, root=not control)[0]
    time.sleep(20)
    say(
        "owned by root:",
        sorted(
            name
            for name in os.listdir(c.etc(host) + "/secrets")
            if os.stat(f"{c.etc(host)}/secrets/{name}").st_uid == 0
        ),
    )
    c.attempt("cluster", "status", at=other, show=True)
    reads = {
        name: c.attempt("cat", "index", at=folder) for name, folder in (("new", other), ("old", c.admin))
    }
    for name, (status, _, said) in reads.items():
        say(f"cat with the {name} secrets ->", status, said.strip()[-250:])
    c.stop(host)
    c.start(host)
    time.sleep(3)
    restarts = c.running(host)
    reads = {name: result[1] == sorted_lines(keys) for name, result in reads.items()}
    return not (all(reads.values()) and restarts), (
        f"rotate exits {code}; reads work with these secrets: {reads}; "
        f"n{host} {'restarts' if restarts else 'cannot restart'}"
    )
