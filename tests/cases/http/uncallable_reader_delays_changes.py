"""A follower of four answers look-ups, and drops all calls to its node port while its own get through. Then
takedowns are timed, which take milliseconds on a sound network. In the control, it has no readers."""

import statistics
import threading
import time

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    victim = (c.leader_number() + 1) % 4
    answered = threading.Event()

    def look_up():
        while True:
            if c.ask(victim, "/v1/tables/t/keys?prefix=a")[:2] == (200, b"a\n"):
                answered.set()
            time.sleep(0.1)

    if not control:
        threading.Thread(target=look_up, daemon=True).start()
        assert answered.wait(60), "no look-up was answered"
    c.rule(victim, "iif eth0 tcp dport 7400 drop")
    times = []
    for number in range(7):
        began = time.monotonic()
        c.must("takedown", "add", "t", "--prefix", f"b{number}")
        times.append(round(time.monotonic() - began, 2))
    return statistics.median(times) > 1, f"the takedowns took {times} s"
