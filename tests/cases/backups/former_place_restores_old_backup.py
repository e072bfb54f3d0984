"""A table's backups are copied to a new folder, and the later ones go there. `restore` is then given the
former folder. The manual says that it refuses "also if the later backup went to another copy of it". In the
control it is given an equally old copy to which the cluster has never backed up."""

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import ROOT, shell


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", VAULT + "/former")
    shell(f"cp -a {VAULT}/former {VAULT}/new && cp -a {VAULT}/former {ROOT}/unused")
    c.must("merge", "t", stdin=b"tuesday\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", VAULT + "/new")

    status, _, said = c.attempt("restore", "copy", ROOT + "/unused" if control else VAULT + "/former")
    if status != 0:
        return "has since made" not in said, f"restore exits {status}: {said[-300:]}"
    return (keys := c.keys("copy")) != c.keys("t"), f"restore exits 0 with {keys}"
