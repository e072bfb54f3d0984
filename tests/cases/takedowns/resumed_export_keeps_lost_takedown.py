"""An export by nodes is cut short under one takedown. The cluster is restored from a backup of before that
takedown, on hosts that have no copy of it. Another one is added, and the same export command is run again.
In the control the cluster is only restarted, and the first takedown is lifted.

No export that begins after `takedown add` gives its keys, and an export has all other keys."""

import glob
import time
from pathlib import Path

from cases.rig.basics import ROOT, need_luck, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines

NODES = range(4)


def show(control):
    Path("out").mkdir()
    c = HostCluster(4, options=["--output-root", ROOT + "/out"])
    keys = url_lines("k", 100_000)
    c.put("index", keys, "--mirror", "before-commit", "--part-size", "8K")
    c.stop(*NODES)
    shell(f"tar -C {c.data} -cf backup.tar n0 n1 n2 n3")
    c.start(*NODES)
    c.ready()
    c.must("takedown", "add", "index", "--prefix", "org,k00)/page/00")
    words = "export", "index", ROOT + "/out/x", "--shared"
    client = c.spawn(*words)
    until(lambda: len(glob.glob("out/.x.*/*/notes/*.totals")) > 100, "some parts")
    client.kill()
    time.sleep(1)
    need_luck(not Path("out/x").exists(), "the export had ended")

    c.stop(*NODES)
    if not control:
        shell(f"rm -rf {c.data}/* {c.folder}/config-?/*.takedowns-? && tar -C {c.data} -xf backup.tar")
    c.start(*NODES)
    c.ready()
    if control:
        c.must("takedown", "lift", "index", "1")
    c.must("takedown", "add", "index", "--prefix", "org,k00)/page/01")
    status, _, said = c.attempt(*words)
    got = b"".join(path.read_bytes() for path in sorted(Path("out/x").glob("part*")))
    want = sorted_lines(key for key in keys if not key.startswith(b"org,k00)/page/01"))
    return status != 0 or got != want, (
        f"export exits {status}, with {got.count(b'org,k00)/page/01')} taken-down keys, and "
        f"{got.count(b'org,k00)/page/00')} of {want.count(b'org,k00)/page/00')} that are free: {said[-200:]}"
    )
