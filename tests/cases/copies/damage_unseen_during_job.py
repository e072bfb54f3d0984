"""A copy is set aside while its node sorts for another job. It must be replaced before that job ends."""

import os
import time

from cases.rig.basics import say, wait
from cases.rig.disks import Mount, flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(5)
    want = digest_of(url_file("in", "20M"))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    time.sleep(4)
    if not control:
        # A night's sort takes many minutes. Input that reads slowly stands in for input that is large.
        os.makedirs("fast")
        os.makedirs("slow")
        url_file("fast/keys", "40M", 2)
        Mount("fast", "slow", ["--read-rate=200k"])
        job = c.detach("submit", "other", "--shared", os.path.abspath("slow/keys"))
        time.sleep(8)
        say(c.must("job", "status", job).decode().splitlines()[-1])
    leader = c.status()["leader"]
    two = next(two for two in c.holders("t") if leader not in two)

    def names(node):
        return {os.path.basename(path): path for path in c.files(node, "segment-*")}

    name = min(set(names(two[0])) & set(names(two[1])))
    flip(names(two[0])[name])
    say("one bit flipped on", two[0], "| verify exits", c.attempt("verify", "t")[0])
    assert c.log_lines(two[0], "file_damaged"), "the node did not set the file aside"

    def holding():
        return [node for node in ("n0", "n1", "n2", "n3", "n4") if name in names(node)]

    repaired = wait(lambda: len(holding()) >= 2, 90, 1)
    shown = c.table("t")
    say(
        "repaired" if repaired else "90 s later it is not repaired",
        "| on disk:",
        holding(),
        "| ls: mirrored =",
        shown["mirrored"],
        "at_risk =",
        shown["at_risk"],
    )
    say("destroying", two[1])
    c.destroy_machine(two[1])
    got = c.digest("t")
    if got == want:
        return False, "the copy was replaced, and the table reads whole after one machine was destroyed"
    return (
        True,
        "90 s after verify, still one copy, shown as mirrored=%s, "
        "at_risk=%d; after one lost machine cat gave %s" % (shown["mirrored"], shown["at_risk"], got),
    )
