"""A `merge -u` floods one range with new keys, and also has 1,000 that the table holds. It removes nothing,
so its report must say so. In the control, it has only the new keys."""

from pathlib import Path

from cases.copies._keys import keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=keys(1, 50_000))
    Path("more").write_bytes(keys(2, 30_000, b"7/") + keys(1, 0 if control else 1000))
    changed = c.commit("merge", "t", "more", "-u")["changed"]
    signs = [line[:1] for line in c.must("diff", "t@1", "t@2").splitlines()]
    true = {"added": signs.count(b"+"), "removed": signs.count(b"-")}
    return changed != true, f"the report says {changed}, and diff {true}"
