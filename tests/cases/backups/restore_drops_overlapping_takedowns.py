"""Three tickets take the same list down, which takes 38% of the limit and counts once. Two more name one
host. The table is restored on a cluster of the same size, and one ticket of each kind is lifted. The others
must still hide their keys. In the control only two tickets have the list."""

import shutil

from cases.backups._vault import VAULT, cluster_with_vault, in_force
from cases.rig.inputs import write


def show(control):
    listed = [b"secret %093d\n" % number for number in range(3000)]
    c = cluster_with_vault(memory="64M")
    c.must("submit", "t", stdin=b"org,banned)/\norg,open)/\n" + listed[0])
    for reason in ("embargo", "court order"):
        c.must("takedown", "add", "t", "--prefix", "org,banned)", "--reason", reason)
    for ticket in range(2 if control else 3):
        c.must("takedown", "add", "t", "--keys", write("list", listed), "--reason", f"ticket {ticket}")
    before = len(in_force(c, "t"))
    c.must("backup", "t", VAULT + "/t")
    c.down()
    shutil.rmtree(c.folder)

    c = cluster_with_vault(memory="64M")
    c.must("restore", "t", VAULT + "/t", show=True)
    after = len(in_force(c, "t"))
    for first in (1, 3 if after == before else 2):
        c.must("takedown", "lift", "t", first)
    keys = [key[:12] for key in c.keys("t")]
    return keys != [b"org,open)/"], f"{after} of {before} takedowns were restored, and cat gives {keys}"
