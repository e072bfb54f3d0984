"""A follower of six resets every packet from the other nodes for 15 s, as a small job on random keys begins
its exchange. It is silent and its port seems closed, but it lives. In the control, no firewall."""

import time

from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(6)
    path, wanted = random_keys("20M")
    c.slow_links("20mbit")
    victim = 5 if c.leader_number() != 5 else 4
    job = c.detach("submit", "t", "--shared", path, "--mirror", "never")
    while c.json("job", "status", job, "--json")["phase"] in ("queued", "sorting", "planning"):
        time.sleep(0.05)
    if not control:
        c.rule(victim, "iif eth0 ip saddr != 10.55.0.1 meta l4proto tcp reject with tcp reset")
    c.follow(job, 4)
    early = c.json("job", "status", job, "--json")
    status, _ = c.follow(job, 11)
    c.heal()
    if "no word from" not in (early.get("waiting_for") or "") and status.get("state") == "committed":
        return False, "the job could pay to go on without the node"
    status, took = c.follow(job, 60)
    report = c.report(job)
    if status.get("state") != "committed" or report["crashed"]:
        return True, f"the job is {status.get('state')}, and names {report['crashed']} as crashed"
    c.require_table("t", wanted)
    return report["bytes"]["sort"] > report["sort_bound"], f"it committed {took:.0f} s after the firewall went"
