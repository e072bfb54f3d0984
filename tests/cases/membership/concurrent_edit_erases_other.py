"""Two operators change different nodes within a second, while one keeper's machine does not answer."""

import signal
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(5)
    keys, pattern = local_files(5)
    night = ("submit", "index", "--local", pattern, "--mirror", "before-commit")
    c.must(*night)
    c.must("cluster", "drain", "n4", "--retire")
    second = c.client("second")
    c.signal(3, signal.SIGSTOP)  # so each command waits 2 s between its fetch and its edit
    time.sleep(6)
    add = ("cluster", "add", c.host(5), "--authority-key", c.admin + ".ca-key.pem")
    results = c.in_turn(
        (c.admin, ("cluster", "drain", "n4", "--undo")), (second, add), gap=12 if control else 2.8
    )
    say("drain --undo:", results[0])
    say("add:", results[1])
    c.signal(3, signal.SIGCONT)
    if results[1][0] != 0 and "cluster sync" in results[1][1]:  # as the message advises
        c.attempt("cluster", "sync", at=second, show=True)
    time.sleep(3)
    c.attempt("cluster", "sync", show=True)
    c.ready()
    added = len(c.config(c.etc(0))["nodes"]) > 5
    code = c.attempt(*night, *(["--nodes", "^n5"] if added else []), show=True)[0]
    got = c.must("cat", "index")
    return results[0][0] == 0 and code == 0 and got != sorted_lines(keys), (
        f"drain --undo exits {results[0][0]}, add {results[1][0]}; the next "
        f"night exits {code} with {len(got.splitlines())} of {len(keys)} keys"
    )
