"""Eight machines are backed up while stopped, with a job queued. Later the six keepers' machines are
restored from that backup, and the job runs again and commits. Then the other two machines, whose disks
were never lost, are started."""

import glob
import os
import shutil
import time

from faults.network import tool

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines, write

N = 8


def show(control):
    c = HostCluster(N)
    keys = []
    for i in range(8):
        keys += (mine := url_lines("a", 40000, i))
        write(f"{ROOT}/in/{i}", mine)
    want = sorted_lines(keys)
    job = c.detach("submit", "index", "--shared", ROOT + "/in/*", "--mirror", "before-commit")
    c.stop(*range(N), kill=True)
    tool("cp", "-a", c.data, ROOT + "/backup")
    c.start(*range(N))
    say("epoch", c.ready()["epoch"])
    c.must("job", "wait", job)
    time.sleep(2)
    c.stop(*range(N))

    late = [i for i in range(N) if f"n{i}" not in c.config()["keepers"]]
    for i in range(N):
        for folder in c.disk(i) if control or i not in late else []:
            shutil.rmtree(folder, ignore_errors=True)
            if os.path.exists(saved := f"{ROOT}/backup/{os.path.basename(folder)}"):
                tool("cp", "-a", saved, folder)
    c.start(*[i for i in range(N) if i not in late])
    say("restored; epoch", c.ready()["epoch"])
    c.must("job", "wait", job)
    if c.must("cat", "index") != want:
        raise RuntimeError("the table is not whole before the trigger")
    c.must("verify", "index")
    time.sleep(2)

    def segments():
        found: dict[str, set[int]] = {}
        for path in glob.glob(c.data + "/n*/data/*/segment-*"):
            found.setdefault(os.path.basename(path), set()).add(int(path.split("/")[-4][1:]))
        return found

    good = {name: nodes - set(late) for name, nodes in segments().items() if nodes - set(late)}
    say(f"the job has committed, and its table verifies; starting nodes {late}")
    c.start(*late)
    c.ready()
    time.sleep(5)
    now = segments()
    evicted = [len(nodes - now.get(name, set())) for name, nodes in good.items()]
    c.attempt("ls", show=True)
    code, out, err = c.attempt("cat", "index", timeout=100)
    damage = (
        f"{sum(evicted)} sound copies were deleted, and {evicted.count(2)} of {len(good)} ranges lost both"
    )
    if (code, out) == (0, want):
        return False, f"the table is whole; {damage}"
    return True, (
        f"cat exits {code} after {len(out)} of {len(want)} bytes, which are "
        f"{'a' if want.startswith(out) else 'NOT a'} correct beginning; {damage}: {err.strip()[:100]}"
    )
