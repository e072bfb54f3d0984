"""The nodes have been upgraded, but the nightly backup still runs the program of 0.8.0. It may be refused,
but the place must still restore the table afterwards. In the control the client has been upgraded too."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import need
from cases.runner import OLD_RELEASE


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0, in build/releases")
    c, place = cluster_with_vault(memory="64M"), VAULT + "/t"
    c.must("submit", "t", stdin="\n".join(os.urandom(25).hex() for _ in range(200_000)).encode())
    c.must("backup", "t", place)
    words = ("backup", "t", place, "--from-scratch", "--keep", 1)
    made, _, told = c.attempt(*words, program=None if control else [old])

    status, _, said = c.attempt("restore", "r", place)
    saw = f"backup exits {made}: {told}; restore exits {status}: {said[:300]}"
    return status != 0 or c.digest("r") != c.digest("t"), saw
