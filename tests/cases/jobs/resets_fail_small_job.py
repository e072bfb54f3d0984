"""For 30 s, 12% of the packets between nodes are answered with a reset. No process is killed. Then the
network is sound, and the job has a --patience of 40 s. Up to three jobs are tried. In the control, no
resets."""

from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster

SHARE, SECONDS = 12, 30


def show(control):
    c = MachineCluster(4)
    path, wanted = random_keys("40M")
    for turn in range(3):
        c.ready()
        for i in range(0 if control else c.size):
            c.rule(
                i,
                f"iif eth0 ip saddr != 10.55.0.1 tcp dport 7400 "
                f"numgen random mod 100 < {SHARE} reject with tcp reset",
            )
        job = c.detach("submit", f"t{turn}", "--shared", path, "--patience", "40s")
        c.follow(job, SECONDS)
        c.heal()
        status, took = c.follow(job, 70)
        if not all(map(c.running, range(c.size))):
            raise RuntimeError("a node died")
        if status.get("state") != "committed":
            return True, (
                f"job {turn + 1} {status.get('state')} {took:.0f} s after the last reset, with all "
                f"nodes up, crashed {c.report(job).get('crashed')}: {status.get('error')}"
            )
        c.require_table(f"t{turn}", wanted)
    return False, "three jobs committed the right keys"
