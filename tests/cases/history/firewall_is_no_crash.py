"""A follower of six resets every packet from the other nodes for 15 s, as a small job on random keys begins
its exchange. It is silent and its port seems closed, but it lives. Up to three jobs are tried, until one
cannot pay to do without it. In the control, no firewall."""

import time

from cases.rig.basics import until
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(6)
    path, wanted = random_keys("20M")
    c.slow_links("20mbit")
    for turn in range(3):
        c.ready()
        victim = 5 if c.leader_number() != 5 else 4
        job = c.detach("submit", f"t{turn}", "--shared", path, "--mirror", "never")

        def phase(job=job):
            return c.json("job", "status", job, "--json")["phase"]

        until(lambda: phase() not in ("queued", "sorting", "planning"))
        if not control:
            c.rule(victim, "iif eth0 ip saddr != 10.55.0.1 meta l4proto tcp reject with tcp reset")
        waits, end = 0, time.monotonic() + 15
        while time.monotonic() < end and (now := phase()):
            waits += "no word from" in now
            time.sleep(0.2)
        c.heal()
        status, took = c.follow(job, 60)
        if status.get("state") != "committed":
            return True, f"the job is {status.get('state')}: {status.get('error')}"
        c.require_table(f"t{turn}", wanted)
        # A job that goes on at once names the node, since it is cut off at the verdict.
        if waits >= 10 or control:
            report = c.report(job)
            showed = bool(report["crashed"]) or report["bytes"]["sort"] > report["sort_bound"]
            return showed, f"it committed {took:.0f} s after the firewall went, naming {report['crashed']}"
    return False, "each job could pay to go on without the node"
