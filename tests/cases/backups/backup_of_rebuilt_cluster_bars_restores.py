"""A takedown's list takes 60% of the limit, and is in the backup. The cluster is rebuilt from its inputs, and
the operator adds today's list, which has one key more. After the nightly backup, a cluster of the same size
must be able to restore the table under a new name. In the control the list is as before."""

import shutil

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.inputs import write


def build_and_back_up(listed):
    c = cluster_with_vault(memory="64M")
    c.must("submit", "t", stdin=b"open page\n" + listed[0])
    c.must("takedown", "add", "t", "--keys", write("list", listed))
    c.must("backup", "t", VAULT + "/t", show=True)
    return c


def show(control):
    listed = [b"secret %093d\n" % number for number in range(4800)]
    c = build_and_back_up(listed)
    c.down()
    shutil.rmtree(c.folder)
    c = build_and_back_up(listed if control else [*listed, b"secret too\n"])

    tries = [c.attempt("restore", f"r{one}", VAULT + "/t", "--backup", one) for one in (2, 1)]
    saw = [f"restore exits {status}: {said[:400]}" for status, _, said in tries]
    return any(status != 0 for status, _, _ in tries), "; ".join(saw)
