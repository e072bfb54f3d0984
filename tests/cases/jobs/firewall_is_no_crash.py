"""A follower of six resets every packet from the other nodes for 15 s, as a small job begins its exchange.
It is silent and its port seems closed, but it lives. A job on random keys can mostly pay to do without it.
Jobs on twins, whose heads cost nearly all that they earn, follow until one has to wait. Every report is
judged. In the control, no firewall."""

import time

from cases.rig.basics import ROOT, say, until
from cases.rig.inputs import random_keys, sorted_text, write
from cases.rig.machines import MachineCluster


def show(control, must_go_on=False):
    c = MachineCluster(6)
    text = c.must("gen", "twins", "--bytes", "20M")
    twins = write(ROOT + "/in/twins", [text]), sorted_text(text)
    inputs = [random_keys("20M"), twins, twins, twins]
    c.slow_links("20mbit")
    for turn, (path, wanted) in enumerate(inputs):
        c.ready()
        victim = 5 if c.leader_number() != 5 else 4
        job = c.detach("submit", f"t{turn}", "--shared", path, "--mirror", "never")

        def phase(job=job):
            return c.json("job", "status", job, "--json")["phase"]

        until(lambda: phase() not in ("queued", "sorting", "planning"))
        if not control:
            c.rule(victim, "iif eth0 ip saddr != 10.55.0.1 meta l4proto tcp reject with tcp reset")
        now, end = "", time.monotonic() + 15
        while time.monotonic() < end and (now := phase()):
            time.sleep(0.2)
        waited = "no word from" in now
        c.heal()
        status, took = c.follow(job, 60)
        if status.get("state") != "committed":
            return True, f"the job is {status.get('state')}: {status.get('error')}"
        c.require_table(f"t{turn}", wanted)
        report = c.report(job)
        crashed, sent, bound = report["crashed"], report["bytes"]["sort"], report["sort_bound"]
        saw = f"job {turn} waited to the end: {waited}; it names {crashed}, and sent {sent} of {bound} bytes"
        say(f"{saw}; it committed {took:.0f} s after the firewall went")
        # A job that goes on without the node may name it, since it is cut off at the verdict.
        is_last = waited or control
        if sent > bound or crashed not in ([[]] if is_last else [[], [f"n{victim}"]]):
            return True, saw
        if is_last:
            return waited and must_go_on, saw
    if must_go_on:
        return False, "no job had to wait for the node"
    raise AssertionError("no job had to wait for the node")
