"""Two spread tables whose keys differ only in a date. One run of the first is put in the place of the
second's run of the same size, and then one other machine is lost. In the control, the right run is put
back."""

import os
import random
import shutil
import time

from cases.rig.basics import ROOT, say, until
from cases.rig.inputs import digest_of, write
from cases.rig.local import LocalCluster, copies, node_of


def show(control):
    c = LocalCluster(4)
    dice = random.Random(1)
    tails = [dice.randbytes(12).hex() for _ in range(100000)]
    jobs = []
    for day in (1, 2):
        keys = [f"2027010{day}/{tail}\n".encode() for tail in tails]
        before = set(copies("run-*"))
        c.must("submit", f"t{day}", "--shared", write(f"{ROOT}/in{day}", keys), "--mirror", "never")
        jobs.append([paths[0] for name, paths in copies("run-*").items() if name not in before])
    wrong, right = next((a, b) for a in jobs[0] for b in jobs[1] if os.path.getsize(a) == os.path.getsize(b))
    node = node_of(right)
    shutil.copy(right if control else wrong, "backup")
    c.kill(node)
    shutil.copy("backup", right)
    c.start_all()
    until(lambda: c.is_up(node), "the node")
    verified = c.attempt("verify", "t2")
    say("verify exits", verified[0], verified[2][-200:])
    time.sleep(5)
    say("at_risk", c.table("t2")["at_risk"])
    leader = c.leader()
    c.destroy_machine(next(one[0] for one in c.holders("t2") if one[0] not in (node, leader)))
    keys.sort()
    bad = 0
    for at in range(0, len(keys) - 500, 5000):
        status, out, _ = c.attempt(
            "cat", "t2", "--from", keys[at][:-1].decode(), "--to", keys[at + 500][:-1].decode(), timeout=3
        )
        bad += status == 0 and out != b"".join(keys[at : at + 500])
    if bad:
        return True, f"verify exited {verified[0]}, and {bad} of 20 bounded reads were wrong with exit 0"
    if verified[0] == 0 and (got := c.digest("t2")) != digest_of("in2"):
        return True, f"verify exited 0, but cat gives {got}"
    return False, "no wrong answer"
