"""For one night every machine mounts an old copy of the backups' server, and the nightly backup, with a new
takedown, is confirmed there. Then the mounts are mended. The cluster has made a later backup in that place
than any that the nodes now see, so `restore` must refuse, unless that night's backup was refused.
In the control the mounts stay right."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell

PLACE = VAULT + "/t"


def swap():
    for one, other in ("", "-moving"), ("-other", ""), ("-moving", "-other"):
        os.rename(VAULT + one, VAULT + other)


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", PLACE)
    shell(f"cp -a {VAULT} {VAULT}-other")
    c.must("merge", "t", stdin=b"tuesday\n")
    c.must("backup", "t", PLACE)

    c.must("merge", "t", stdin=b"wednesday\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    if not control:
        swap()
    backed_up = c.attempt("backup", "t", PLACE, show=True)[0] == 0
    if not control:
        swap()
    status, _, said = c.attempt("restore", "copy", PLACE)
    if status != 0 or not backed_up:
        return control, f"restore exits {status}: {said[-300:]}"
    return (keys := c.keys("copy")) != c.keys("t"), f"restore exits 0 with {keys}"
