"""A takedown has dropped some keys. A merge then brings a `--remove` list that names them, and the next night
has the same files and list. It must count those keys as matched. The control has no takedown."""

from cases.rig.basics import ROOT
from cases.rig.inputs import url_lines, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, inputs=[ROOT])
    old = url_lines("old", 5000)
    listed = write(ROOT + "/list", old[:100])
    write(ROOT + "/in/a", old)
    nightly = ("submit", "t", "--shared", ROOT + "/in/*")
    c.commit(*nightly)
    if not control:
        c.must("takedown", "add", "t", "--keys", listed)
    c.commit(*nightly)
    c.commit("merge", "t", "--shared", write(ROOT + "/in/b", url_lines("new", 100)), "--remove", listed)
    counts = c.commit(*nightly, "--remove", listed)["listed"]
    return counts["unmatched"] > 0, f"the night reports {counts}"
