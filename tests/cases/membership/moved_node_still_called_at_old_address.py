"""The node n3 hangs, on a machine whose kernel still answers. The operator gives n3 another host in the
cluster file, runs `cluster sync`, and starts it there with an empty disk. Once it shows as up, a job reads
`--local` input. In the control the hung process is killed first. With `wakes`, it goes on running.

A change of the cluster reaches all nodes, and a job succeeds when all nodes that it needs are up."""

import json
import signal
import time

from cases.rig.basics import ROOT, say, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import digest_of, generate

LIMIT_SECONDS = 30


class MovingCluster(HostCluster):
    suffix = ""  # of the cluster's folder on the hosts that start next

    def file_of(self, machine):
        return self.folder / f"config-{machine}{self.suffix}" / "cluster.json"


def show(control, wakes=False):
    c = MovingCluster(4)
    while c.ready()["leader"] == "n3":
        c.stop(3)
        c.start(3)
    files = [generate(f"n{node}.keys", "urls", "--bytes", "8M", "--seed", node) for node in range(4)]
    pattern = ROOT + "/{node}.keys"
    c.must("submit", "before", "--local", pattern, "--mirror", "before-commit")

    c.processes["old"] = c.processes.pop(3)
    c.signal("old", signal.SIGKILL if control else signal.SIGSTOP)
    c.must("cluster", "sync")
    config = c.config()
    for field in "address", "http_address":
        config["nodes"][3][field] = config["nodes"][3][field].replace(c.host(3), c.host(9))
    config["nodes"][3]["dir"] += "-new"  # since these hosts share one file system
    c.file.write_text(json.dumps(config))
    c.must("cluster", "sync")
    c.suffix = "-new"
    c.start(3)
    until(lambda: c.status()["nodes"][3]["pid"] == c.processes[3].pid, "the new n3 to be up", 90)
    say("the new n3 is up")
    if wakes:
        c.signal("old", signal.SIGCONT)
        time.sleep(8)

    seen, _ = c.follow(c.detach("submit", "t", "--local", pattern), LIMIT_SECONDS)
    restarts = sum(c.log(node).count("n3 is declared lost: it has restarted") for node in range(3))
    is_whole = seen["state"] == "committed" and c.digest("t") == digest_of(*files)
    return not is_whole or restarts > 5, (
        f"the job is {seen['state']} {seen.get('error') or seen.get('waiting_for') or ''}; "
        f"n3 was taken to have restarted {restarts} times"
    )
