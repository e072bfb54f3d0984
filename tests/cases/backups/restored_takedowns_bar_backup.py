"""A table with a takedown is backed up, and restored on a new cluster. The backup's list of takedowns then
rots. All that it lists is in force here, so the next backup must succeed, with a warning. In the control, the
cluster is still the first."""

import glob
import shutil
from pathlib import Path

from cases.backups._vault import VAULT, cluster_with_vault, in_force
from cases.rig.disks import flip

PLACE = VAULT + "/t"


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("takedown", "add", "t", "--prefix", "secret", "--reason", "court order 17")
    c.must("backup", "t", PLACE)
    if not control:
        c.down()
        shutil.rmtree(c.folder)
        c = cluster_with_vault()
        c.must("restore", "t", PLACE)
    (path,) = (one for one in glob.glob(PLACE + "/files/*") if b"court order 17" in Path(one).read_bytes())
    flip(path)
    status, _, said = c.attempt("backup", "t", PLACE, "--from-scratch")
    return status != 0, f"in force: {in_force(c, 't')}; backup exits {status}: {said}"
