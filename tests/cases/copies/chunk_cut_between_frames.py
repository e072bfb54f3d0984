"""One copy of a dataset's chunk is cut between two frames. It must be replaced."""

import os
import time

from cases.rig.basics import say, wait
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, node_of


def frame_ends(data):
    at, ends = 0, []
    while data[at : at + 4] == b"\x28\xb5\x2f\xfd":
        flags = data[at + 4]
        single = flags >> 5 & 1
        at += 5 + (not single) + (0, 1, 2, 4)[flags & 3] + (single, 2, 4, 8)[flags >> 6]
        last = 0
        while not last:
            head = int.from_bytes(data[at : at + 3], "little")
            last = head & 1
            at += 3 + (1 if head >> 1 & 3 == 1 else head >> 3)
        at += 4 * (flags >> 2 & 1)
        ends.append(at)
    return ends


def show(control):
    c = LocalCluster(5)
    want = digest_of(url_file("in", "40M"))
    c.must("load", "d", "in")
    time.sleep(2)
    leader = c.status()["leader"]
    name, paths = max(
        copies("chunk-*").items(),
        key=lambda item: (leader not in map(node_of, item[1]), os.path.getsize(item[1][0])),
    )
    ends = frame_ends(open(paths[0], "rb").read())
    assert len(ends) > 1, "the chunk has one frame"
    whole = os.path.getsize(paths[0])
    os.truncate(paths[0], ends[0] + (7 if control else 0))  # the control cuts inside a frame
    say("cut", paths[0], "from", whole, "to", os.path.getsize(paths[0]), "bytes")
    for table in ("a", "b", "c"):
        status, _, err = c.attempt("submit", table, "--dataset", "d", timeout=40)
        say("submit exits", status, err[-200:] if status else "| right: %s" % (c.digest(table) == want))
        if status == 0 and c.digest(table) != want:
            return True, "a job committed the wrong keys"

    def sound():
        return [path for path in copies("chunk-*")[name] if os.path.getsize(path) == whole]

    repaired = wait(lambda: len(sound()) == 2, 65, 1)
    shown = c.table("d")
    say("sound copies:", len(sound()), "| ls: at_risk =", shown["at_risk"], "| destroying", node_of(paths[1]))
    c.destroy_machine(node_of(paths[1]))
    time.sleep(12)
    say(
        "on disk:",
        [(node_of(path), os.path.getsize(path)) for path in copies("chunk-*")[name]],
        "| ls:",
        c.table("d"),
    )
    status, _, err = c.attempt("submit", "t", "--dataset", "d", "--patience", "20s", timeout=70)
    if repaired and status == 0 and c.digest("t") == want:
        return False, "the cut copy was replaced"
    return True, "the cut copy was never set aside; after one lost machine submit exits {}: {}".format(
        status, err[-200:].replace("\n", " ")
    )
