"""The backups are copied to a new server, which `output-root set` names, and a takedown is backed up there.
Then all machines mount the old server again. The operator always names the place through a symbolic link.
`restore` must refuse, since the root lacks its identity. The control names the place without the link.
With `slashes`, the name has a doubled slash instead."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import ROOT, shell


def show(control, slashes=False):
    c = cluster_with_vault()
    os.symlink(VAULT, "backups")
    place = VAULT + "/t" if control else ROOT + ("//vault/t" if slashes else "/backups/t")
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", place)
    shell(f"cp -a {VAULT} {VAULT}-old")
    c.must("output-root", "set", VAULT)
    c.must("merge", "t", stdin=b"today\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place)

    os.rename(VAULT, VAULT + "-new")
    os.rename(VAULT + "-old", VAULT)
    status, _, said = c.attempt("restore", "copy", place)
    if status != 0:
        return "output-root set" not in said, f"restore exits {status}: {said}"
    return True, f"restore exits 0, and the table has {c.must('cat', 'copy')!r}"
