"""A small merge has a long `--remove` list. Each listed key is in the table or among the new keys, but a
takedown covers those new ones too. None may be called unmatched. The control has no takedown."""

from cases.rig.inputs import url_lines, write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    old, new = url_lines("old", 20_000), [b"org,disputed)/%d\n" % number for number in range(50)]
    c.must("submit", "t", write("old", old))
    if not control:
        c.must("takedown", "add", "t", "--prefix", "org,disputed)")
    c.must("submit", "t", "old")
    counts = c.commit("merge", "t", write("new", new), "--remove", write("list", old[:2000] + new))["listed"]
    return counts["unmatched"] > 0, f"the merge reports {counts}"
