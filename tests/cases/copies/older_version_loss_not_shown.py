"""An older kept version loses a range. `ls` and the metrics must show that."""

import os
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster, copies, has_two_copies_of_all


def show(control):
    c = LocalCluster(5)
    for seed in (1, 2):
        c.must(
            "submit",
            "t",
            "--from-scratch",
            "--shared",
            os.path.abspath(url_file("in%d" % seed, "10M", seed)),
            "--mirror",
            "before-commit",
        )
    wait(has_two_copies_of_all, 20)
    time.sleep(2)
    number = 2 if control else 1

    def versions():
        return {one["version"]: one for one in c.json("versions", "t", "--json")["versions"]}

    for path in list(copies(job=versions()[number]["job"]).values())[1]:
        flip(path)
    c.attempt("verify", "t@%d" % number)
    assert wait(lambda: versions()[number]["unreadable"], 30), "the damage cost no range"
    time.sleep(5)
    status, metrics, _ = c.request(0, "GET", "/metrics")
    assert status == 200, metrics
    lines = metrics.decode().splitlines()
    alarms = [
        line
        for line in lines
        if line[0] != "#" and ("at_risk" in line or "unreadable" in line) and float(line.split()[-1]) > 0
    ]
    listed = c.must("ls").decode()
    say(listed, c.must("versions", "t").decode(), alarms, "| verify t exits", c.attempt("verify", "t")[0])
    if alarms and ("UNREADABLE" in listed or "AT RISK" in listed):
        return False, "ls and the metrics show the loss"
    status = c.attempt("rollback", "t")[0]
    return (
        True,
        "t@1 is unreadable, but ls says mirrored and no metric "
        "is above 0; rollback exits {}, and cat then gives {}".format(status, c.digest("t")),
    )
