"""An empty node joins while a table takes steady appends to all of its ranges, over links so thin that a
move outlasts many. As copies arrive, that node is killed and restarted, and then so is the leader. Each
confirmed post must be there once, the node must get its share, and the table must then bear the loss of a
machine. In the variants the node is paused, or another holder is killed. The control has no fault."""

import glob
import itertools
import os
import signal
import threading
import time

from cases.appends._posts import append
from cases.layers._keys import keys
from cases.rig.basics import until, wait
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control, paused=False, holder=False):
    c = MachineCluster(4, memory="256M")
    c.must("cluster", "drain", "n3")
    stored = [keys(1, 500_000)]
    c.must("submit", "t", "--mirror", "before-commit", stdin=stored[0])
    c.slow_links("20mbit")
    done = threading.Event()

    def post():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(2)):
            body = keys(number, 100)
            for node in itertools.cycle(range(3)):
                if append(c, "t", body, f"post{number}", node=node, timeout=20)[0] == 200:
                    break
                time.sleep(0.2)
            stored.append(body)

    def share():
        holders = [name for part in c.json_if_any("ls", "t", "--json").get("parts", []) for name in part["nodes"]]
        return 4 * holders.count("n3") / max(1, len(holders))

    def await_arrival():
        """Of a whole range, after which the appends' deltas follow."""

        def large():
            paths = glob.glob(f"{c.disk(3)[0]}/data/*/*")
            return {os.path.dirname(path) + path[-8:] for path in paths if size_of(path) > 500_000}

        before = large()
        wait(lambda: large() - before, 15, 0.02)

    def restart(machine):
        c.kill(machine)
        time.sleep(2)
        c.start(machine)
        c.ready()

    writer = threading.Thread(target=post, daemon=True)
    writer.start()
    c.must("cluster", "drain", "n3", "--undo")
    if not control:
        leader = until(lambda: c.status().get("leader"), "a leader")
        await_arrival()
        if paused:
            signal_all(c.pids(3), signal.SIGSTOP)
            time.sleep(8)
            signal_all(c.pids(3), signal.SIGCONT)
        else:
            restart((int(leader[1:]) + 1) % 3 if holder else 3)
        await_arrival()
        restart(int(leader[1:]))
    has_share = wait(lambda: share() >= 0.5, 120, 1)
    got = share()
    done.set()
    writer.join(120)
    assert not writer.is_alive(), "a post was never taken"
    until(lambda: c.is_safe("t"), "two copies")
    c.must("verify", "t")
    c.kill(0)
    is_whole = c.keys("t") == sorted(b"".join(stored).splitlines())
    return not (has_share and is_whole), f"after {len(stored) - 1} posts n3 has {got:.2f} of the mean; whole: {is_whole}"


def size_of(path):
    try:
        return os.path.getsize(path)
    except FileNotFoundError:
        return 0
