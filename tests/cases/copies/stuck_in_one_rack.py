"""A rack is down during a merge. After its return, each range must get a copy in it."""

import json
import os
import time

from cases.rig.basics import say, wait
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster

RACKS = "aaaab"


def show(control):
    c = LocalCluster(len(RACKS))
    c.must("cluster", "down")
    config = c.config()
    for node, name in zip(config["nodes"], RACKS):
        node["rack"] = name
    config["revision"] += 1
    c.file.write_text(json.dumps(config))
    c.start_all()
    rack = {node["name"]: node["rack"] for node in config["nodes"]}
    url_file("in", "20M")
    url_file("more", "400K", 2)
    # Whether a range is stuck depends on which node happens to be the fuller, so there are several rounds.
    for table in "tuvwx":

        def merge():
            return c.must("merge", table, "--shared", os.path.abspath("more"))

        c.must("submit", table, "--shared", os.path.abspath("in"), "--mirror", "before-commit")
        assert wait(lambda: c.table(table)["rack_safe"], 60), "the table was never rack-safe"
        if control:  # the same outage, with the merge before it
            merge()
        c.kill("n4")
        time.sleep(8)
        assert wait(lambda: c.is_safe(table), 60), "no repair while the rack was down"
        if not control:
            merge()
        c.start_all()
        if not wait(lambda: c.table(table)["rack_safe"], 120, 1):
            stuck = [two for two in c.holders(table) if len({rack[node] for node in two}) == 1]
            return (
                True,
                "120 s after rack b's return, on an idle cluster, %d parts have both copies in rack a: %s"
                % (len(stuck), stuck[:4]),
            )
        say(table, "is rack-safe again")
        c.must("rm", table)
    return False, "every table became rack-safe again"
