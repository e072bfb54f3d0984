"""Every node is killed in the middle of an exchange, and starts again. What then crosses a second time should
be in `repeated_bytes`. In the control, none is killed."""

import time

from cases.rig.basics import until
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def first_trips(report):
    return report["bytes"]["sort"] + report["bytes"]["replication"] - report["repeated_bytes"]


def show(control):
    c = MachineCluster(4)
    path, wanted = random_keys("12M")
    usual = first_trips(c.job("submit", "usual", "--shared", path, "--mirror", "never")[1])
    c.slow_links("4mbit")
    wire = BridgeWire()
    job = c.detach("submit", "t", "--shared", path, "--mirror", "never")
    until(lambda: wire.left() > usual / 3)
    if not control:
        time.sleep(1)  # for the nodes to save their counts
        c.kill(*range(4))
        c.start(*range(4))
    c.slow_links("100mbit")
    c.must("job", "wait", job)
    c.require_table("t", wanted)
    report = c.report(job)
    return first_trips(report) > 1.1 * usual, (
        f"{first_trips(report)} bytes are said to be on their first trip, and {report['repeated_bytes']} "
        f"repeated; with no fault the job takes {usual}"
    )
