"""A takedown's list takes 60% of the limit, and is in the backup. The operator amends it: lifts it, and adds
it again with one key more. After a mistaken `rm`, the cluster that made the backup must be able to restore
it. In the control the list is not amended."""

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.inputs import write


def show(control):
    c, place = cluster_with_vault(memory="64M"), VAULT + "/t"
    listed = [b"secret %093d\n" % number for number in range(4800)]
    c.must("submit", "t", stdin=b"open page\n" + listed[0])
    c.must("takedown", "add", "t", "--keys", write("list", listed))
    c.must("backup", "t", place)
    if not control:
        c.must("takedown", "lift", "t", 1)
        c.must("takedown", "add", "t", "--keys", write("list", [*listed, b"secret too\n"]))
    c.must("rm", "t")
    status, _, said = c.attempt("restore", "t", place)
    return status != 0 or c.keys("t") != [b"open page"], f"restore exits {status}: {said[:400]}"
