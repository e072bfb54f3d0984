"""The authority's key is kept "safe, and off the hosts", in a folder that stands for a vault, and
DIR.ca-key.pem is a link to it. The operator rotates the secrets, removes the link, and later adds a host
with the vault's key. With `copy`, a working copy takes the link's place. In the control there is no rotation.

The manual says to keep one copy of that key. Neither it nor `cluster rotate` says that the key changes."""

import os
import shutil

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster


def show(control, copy=False):
    c = HostCluster(3)
    os.mkdir("vault")
    usual = c.admin + ".ca-key.pem"
    kept = shutil.move(usual, ROOT + "/vault/key.pem")
    if copy:
        shutil.copy(kept, usual)
    else:
        os.symlink(kept, usual)
    if not control:
        assert c.attempt("cluster", "rotate", show=True)[0] == 0
        assert c.attempt("cluster", "rotate", "--finish", show=True)[0] == 0
    say("it is a link:", os.path.islink(usual))
    os.unlink(usual)
    add, _, said = c.attempt("cluster", "add", c.host(3), "--authority-key", kept)
    rotate = c.attempt("cluster", "rotate", "--authority-key", kept, show=True)[0]
    return add != 0, f"with the vault's key, add exits {add} and rotate {rotate}: {said[-200:]}"
