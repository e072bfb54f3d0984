"""The backup server is lost. The operator mounts the off-site copy of the table's place at the same path,
read-only, as one does with a last copy. It is whole and has the newest backup, so there must be a way to
restore it: at once, or after the `output-root set` that the refusal advises. In the control it can be
written."""

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"b\na\n")
    c.must("backup", "t", place)
    shell(f"mkdir off-site && cp -a {VAULT}/* off-site && mount --bind off-site {VAULT}")
    if not control:
        shell(f"mount -o remount,bind,ro {VAULT}")
    c.must("rm", "t")

    status, _, said = c.attempt("restore", "t", place, show=True)
    if status != 0:
        advised = c.attempt("output-root", "set", VAULT, "--node", "n0", show=True)
        status, _, said = c.attempt("restore", "t", place)
        said = f"{said}; `output-root set` exits {advised[0]}: {advised[2]}"
    return status != 0 or c.must("cat", "t") != b"a\nb\n", f"restore exits {status}: {said}"
