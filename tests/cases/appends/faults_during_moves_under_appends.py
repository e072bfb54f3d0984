"""An empty node joins while a table takes steady appends to all of its ranges, over links so thin that a
move outlasts many. As copies arrive, that node is killed and restarted, and then so is the leader. Each
confirmed post must be there once, the node must get half of the mean bytes, and the table must then bear the
loss of a machine. In the variants the node is paused, or another holder is killed. The control has no fault.
"""

import contextlib
import itertools
import signal
import threading
import time
from pathlib import Path

from cases.appends._posts import append
from cases.copies._keys import keys
from cases.rig.basics import until, wait
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def stored_bytes(c, machine):
    sizes = {}
    with contextlib.suppress(FileNotFoundError):
        for path in Path(c.disk(machine)[0]).glob("data/*/*"):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


def share(c):
    held = [stored_bytes(c, machine) for machine in range(4)]
    return 4 * held[3] / sum(held)


def await_a_range(c):
    """The appends' deltas follow it."""
    before = stored_bytes(c, 3)
    wait(lambda: stored_bytes(c, 3) > before + 500_000, 15, 0.02)


def restart(c, machine):
    c.kill(machine)
    time.sleep(2)
    c.start(machine)
    c.ready()


def show(control, paused=False, holder=False):
    c = MachineCluster(4, memory="256M")
    c.must("cluster", "drain", "n3")
    stored = [keys(1, 500_000)]
    c.must("submit", "t", "--mirror", "before-commit", stdin=stored[0])
    c.slow_links("20mbit")
    done = threading.Event()

    def post():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(2)):
            stored.append(keys(number, 100))
            for node in itertools.cycle(range(3)):
                if append(c, "t", stored[-1], f"post{number}", node=node, timeout=20)[0] == 200:
                    break
                time.sleep(0.2)

    writer = threading.Thread(target=post, daemon=True)
    writer.start()
    c.must("cluster", "drain", "n3", "--undo")
    if not control:
        leader = int(until(lambda: c.status().get("leader"), "a leader")[1:])
        await_a_range(c)
        if paused:
            signal_all(c.pids(3), signal.SIGSTOP)
            time.sleep(8)
            signal_all(c.pids(3), signal.SIGCONT)
        else:
            restart(c, (leader + 1) % 3 if holder else 3)
        await_a_range(c)
        restart(c, leader)
    has_share = wait(lambda: share(c) >= 0.5, 180, 1)
    done.set()
    writer.join(120)
    assert not writer.is_alive(), "a post was never taken"
    until(lambda: c.is_safe("t"), "two copies")
    c.must("verify", "t")
    c.kill(0)
    is_whole = c.keys("t") == sorted(b"".join(stored).splitlines())
    return not (has_share and is_whole), f"{len(stored) - 1} posts; share {share(c):.2f}; whole: {is_whole}"
