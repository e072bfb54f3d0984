"""At --memory 64M the leader's quarter is nearly full, and three jobs sort keys of up to 1 MiB. In the
control, the same jobs run one after another."""

import random

from cases.rig.basics import ROOT, say
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M", threads=2, inputs=[ROOT], timeout=280)
    keys = generate("keys", "huge", "--bytes", "150M")
    source = random.Random(1)
    # Takedowns are only the quickest way to fill it.
    for number, count in enumerate([980] * 5):
        c.must("submit", f"t{number}", stdin=b"a\n")
        with open(ROOT + "/hidden", "wb") as out:
            for _ in range(count):
                out.write(source.randbytes(1000).replace(b"\n", b"x").replace(b"\r", b"x") + b"\n")
        c.run("takedown", "add", f"t{number}", "--keys", "hidden", check=False)
    say("the leader is", c.status()["leader"], c.peaks())
    for _ in range(10):
        jobs = [("submit", f"p{k}", "--shared", keys, "--from-scratch", "--keep", 1) for k in range(3)]
        failed = [
            error
            for group in ([[job] for job in jobs] if control else [jobs])
            for error in c.at_once(group)[0]
        ]
        say(len(failed), "of 3 jobs failed;", c.peaks())
        if max(c.peaks().values()) > 64:
            break
    after = c.peaks()
    return max(after.values()) > 64, f"peak resident MiB with --memory 64M: {after}"
