"""The backups move to an empty server, and one machine still mounts the old one, which has a higher number.
The new server's index rots. `backup list` and `restore` must name the damage. The control has no rot."""

import os
from glob import glob

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.disks import flip


def show(control):
    place, old = VAULT + "/t", VAULT + "-old"
    c = cluster_with_vault(4)
    c.must("submit", "t", stdin=b"open\nsecret\n")
    for _ in range(2):
        c.must("backup", "t", place)
    os.rename(VAULT, old)
    os.mkdir(VAULT)
    c.restart_gently("n3", [(old, VAULT)])
    c.must("output-root", "set", VAULT, "--node", "n0")
    c.must("backup", "t", place)
    if not control:
        for path in filter(os.path.isfile, glob(place + "/*")):
            flip(path)
    tries = [c.attempt("backup", "list", place), c.attempt("restore", "copy", place)]
    is_right = [status == 0 if control else "should be alike" in said for status, _, said in tries]
    return not all(is_right), "; ".join(f"exit {status}: {said}" for status, _, said in tries)
