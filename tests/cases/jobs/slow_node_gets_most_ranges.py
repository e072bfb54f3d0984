"""One of six nodes runs an eighth of the time during a first night on local input, and another restarts as
the job begins. No node may end up with over twice its share of the table, least of all the slow one. In the
control nothing restarts."""

import os
import signal
import threading
import time
from collections import Counter

from cases.rig.basics import ROOT
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, node_of

NODES = 6


def show(control):
    for node in range(NODES):
        os.makedirs(f"in/n{node}")
    files = [url_file(f"in/n{node}/keys", "18M", node) for node in range(NODES)]
    c = LocalCluster(NODES, inputs=[ROOT + "/in"])
    slow, restarted = [name for name in c.pids() if name != c.leader()][:2]
    has_ended = threading.Event()

    def crawl(pid):
        while not has_ended.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.03)

    threading.Thread(target=crawl, args=[c.pid(slow)], daemon=True).start()
    job = c.detach("submit", "t", "--local", ROOT + "/in/{node}/keys", "--mirror", "never")
    time.sleep(0.7)
    if not control:
        c.kill(restarted)
        c.start_all()
    c.must("job", "wait", job)
    has_ended.set()
    assert c.digest("t") == digest_of(*files)

    held: Counter[str] = Counter()
    for paths in copies(job=job).values():
        held[node_of(paths[0])] += os.path.getsize(paths[0])
    shares = {name: round(size * NODES / held.total(), 2) for name, size in sorted(held.items())}
    seconds = c.report(job)["seconds"]
    return max(shares.values()) > 2, f"{slow} is slow; {seconds} s; bytes over the mean: {shares}"
