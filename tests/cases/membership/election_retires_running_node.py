"""A running node is being drained, without --retire, when the leader's machine is restarted as planned. The
drained node is a second late to answer the new leader, which is well within the 4 s that a node is given. It
must not be taken for down and retired. In the control it is late just the same, but the leader stays."""

import signal
import time

from cases.rig.basics import ROOT, need_luck, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write


def show(control):
    c = HostCluster(5)
    for machine in range(5):
        write(f"in/n{machine}", url_lines(f"host{machine}-", 400_000))
    night = ("submit", "t", "--local", ROOT + "/in/{node}", "--mirror", "before-commit")
    c.must(*night)
    leader, members = c.leader_number(), [one["machine"] for one in c.config()["etcd"]]
    node = next(one for one in range(5) if one != leader and f"m{one}" not in members)
    # Slow links make the drain last, as much data would.
    shell("tc qdisc add dev lo root tbf rate 8mbit burst 128k limit 256k")
    drain = c.spawn_for_text("cluster", "drain", f"n{node}")
    until(lambda: c.config()["nodes"][node]["drained"], "the drain to begin")
    time.sleep(2)
    assert drain.poll() in (None, 0), drain.communicate()[0]
    need_luck(drain.poll() is None, "the drain had ended")

    c.processes[node].send_signal(signal.SIGSTOP)
    shell("tc qdisc del dev lo root")
    if not control:
        c.stop(leader)
        c.start(leader)
    time.sleep(1)
    c.processes[node].send_signal(signal.SIGCONT)
    said = drain.communicate(timeout=120)[0].strip()
    c.ready()
    status, _, told = c.attempt(*night)
    saw = f"drain exits {drain.returncode}: {said[-350:]}; the next night exits {status}: {told[:200]}"
    return c.config()["nodes"][node]["retired"] or status != 0, saw
