"""A table with a takedown is backed up, and its cluster is lost. On the new cluster a crawler's post makes
the table anew, and the nightly backup runs before the operator restores the last good backup by its number.
Nobody has lifted the takedown, so its keys must stay hidden. In the control that nightly backup is left
out."""

import shutil

from cases.backups._vault import VAULT, cluster_with_vault, in_force


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open page\nsecret page\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place, "--keep", 30)
    c.down()
    shutil.rmtree(c.folder)

    c = cluster_with_vault()
    c.must("append", "t", stdin=b"new page\n")
    if not control:
        c.attempt("backup", "t", place, "--keep", 30, show=True)
    c.must("restore", "t", place, "--backup", 1, "--discard-appended", show=True)
    status, body, _ = c.ask(0, "/v1/tables/t/keys")
    assert status == 200 and b"open page" in body, body
    return b"secret" in body, f"the read-only token gets {body!r}; takedowns in force: {in_force(c, 't')}"
