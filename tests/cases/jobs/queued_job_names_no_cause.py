"""Three long jobs run, and a fourth is submitted for another table. Its status must say what holds it up.
In the control, it is for the table of one of the three."""

import time

from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    path, _ = random_keys("16M")
    small = c.write("small", [b"key"])
    c.slow_links("4mbit")
    for table in "abc":
        c.detach("submit", table, "--shared", path)
    job = c.detach("submit", "a" if control else "d", "--shared", small)
    queued, end = None, time.time() + 10
    while not queued or time.time() < end:
        status = c.json_if_any("job", "status", job, "--json")
        if status.get("state") == "queued":
            queued = status
        elif status:
            break
        time.sleep(0.5)
    assert queued, "the job was not held up"
    phase, waiting_for = queued["phase"], queued["waiting_for"]
    return not phase and not waiting_for, f"queued, with phase {phase!r} and waiting_for {waiting_for!r}"
