"""A node is drained, without --retire, while it is down. It returns with its files before the night."""

import json

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    night = (
        "submit",
        "index",
        "--local",
        pattern,
        "--mirror",
        "before-commit",
        "--report",
        ROOT + "/report.json",
    )
    c.must(*night)
    if not control:
        c.stop(3, kill=True)
    c.attempt("cluster", "drain", "n3", show=True)
    c.start(3)
    c.ready()
    c.attempt("cluster", "status", show=True)
    code, _, said = c.attempt(*night, show=True)
    got = c.must("cat", "index")
    say(
        "the report:",
        {
            key: value
            for key, value in json.load(open(ROOT + "/report.json")).items()
            if not isinstance(value, (dict,)) and key != "per_node"
        },
    )
    warned = "n3" in said or "retired" in said
    return code == 0 and got != sorted_lines(keys) and not warned, (
        f"the night exits {code} with {len(got.splitlines())} of {len(keys)} "
        f"keys, and {'names' if warned else 'does not mention'} n3"
    )
