"""A node misses a night, and comes back with only the old version's whole file, in which a bit then rots.
The current version has two sound copies elsewhere. Racks are named, so one of these moves to that node. "A
surplus copy is deleted only after the others have been checked", so the table must still survive the loss of
one disk. In the control no racks are named, and nothing moves."""

import json
import os
import time

from cases.copies._keys import keys
from cases.rig.basics import shell, until, wait
from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster, copies, node_of
from cases.rig.rot import rot

NODES = ["n0", "n1", "n2"]


def miss_a_night(c, table):
    """Returns the path of the whole file that the absent node has kept."""
    job = c.commit("submit", table, "first", "--mirror", "before-commit")["job"]
    [first] = copies(job=job).values()
    c.kill(node_of(first[0]))
    c.must("merge", table, stdin=keys(2, 100))
    c.must("cluster", "down")
    # The leader would give up the absent node's copy. This is left if it gives up the repair's instead.
    [[repaired]] = [[path for path in paths if path not in first] for paths in copies(job=job).values()]
    os.rename(repaired, str(repaired).replace("/segment-", "/layer-"))
    c.start_all()
    until(lambda: c.is_safe(table), "both versions to have two copies")
    assert [sorted(paths) for paths in copies(job=job).values()] == [sorted(first)]
    return first[0]


def show(control):
    c = LocalCluster(3)
    for node in NODES:
        c.give_own_disk(node)
    with open("first", "wb") as file:
        file.write(keys(10, 4000))
    whole = miss_a_night(c, table := "t10")
    sick = node_of(whole)
    rot(whole)
    c.must("verify", f"{table}@2")  # that of version 1 would find the rot
    [before] = c.holders(table)
    assert sick not in before
    if not control:
        config = c.config()
        for node in config["nodes"]:
            node["rack"] = "east" if node["name"] == sick else "west"
        c.file.write_text(json.dumps(config))
        c.must("cluster", "sync")
        wait(lambda: sick in (now := c.holders(table)[0]) and len(now) == 2, 30)
    time.sleep(5)
    [after] = c.holders(table)
    assert c.is_safe(table)
    lost = next(node for node in after if node != sick)
    c.kill(lost)
    shell(f"rm -r cluster/{lost}/data")
    c.start_all()
    wait(lambda: c.attempt("verify", table)[0] == 0, 10)  # which also drops the sound pages from the cache
    status, out, said = c.attempt("cat", table)
    saw = f"verify passed on {before}; then {after} held it, and {lost} was emptied; cat exits {status}"
    return out != sorted_text(keys(10, 4000) + keys(2, 100)), f"{saw}: {said[-200:]}"
