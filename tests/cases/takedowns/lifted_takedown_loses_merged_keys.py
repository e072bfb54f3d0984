"""A table is kept by `merge`, so no input has its old keys. A takedown is added by mistake, and lifted
two nights later. The keys must be back. Control: it is lifted at once."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"org,example)/\norg,other)/\n")
    c.must("takedown", "add", "t", "--prefix", "org,example)/")
    for key in [] if control else [b"org,a)/\n", b"org,b)/\n"]:
        c.must("merge", "t", stdin=key)
    c.must("takedown", "lift", "t", 1)
    return b"org,example)/" not in c.keys("t"), f"the table has {c.keys('t')}"
