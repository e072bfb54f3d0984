"""An embargo on a view only hides: a `submit` keeps its keys stored. The table is restored on a new cluster,
the view is made again, and a night runs. Lifting the embargo must show its keys. In the control the table is
restored on the cluster that backed it up."""

import shutil

from cases.backups._vault import VAULT, cluster_with_vault, in_force

KEYS = b"org,embargo)/\norg,open)/\n"


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=KEYS)
    c.must("view", "create", "public", "t")
    c.must("takedown", "add", "public", "--prefix", "org,embargo)")
    c.must("backup", "t", VAULT + "/t")
    if not control:
        c.down()
        shutil.rmtree(c.folder)
        c = cluster_with_vault()
    c.must("restore", "t", VAULT + "/t")
    if not control:
        c.must("view", "create", "public", "t")
    c.must("submit", "t", stdin=KEYS, show=True)
    for name in ("public", "t"):
        c.attempt("takedown", "lift", name, 1)
    assert not in_force(c, "t")
    keys = c.keys("t")
    return keys != KEYS.split(), f"after a night and the lift, the table has {keys}"
