"""A backup has a long takedown, which its restore must store on every keeper. The job's report must have
those bytes. In the control, the restore goes to the table that has the takedown already."""

import random

from cases.backups._vault import VAULT, cluster_with_vault

KEYS, RANDOM_BYTES = 26_000, 20


def show(control):
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"a\nb\n")
    dice = random.Random(1)
    listed = b"".join(dice.randbytes(RANDOM_BYTES).hex().encode() + b"\n" for _ in range(KEYS))
    c.must("takedown", "add", "t", "--keys", "-", stdin=listed)
    c.must("backup", "t", VAULT + "/t")
    status, report, said = c.job("restore", "t" if control else "r", VAULT + "/t")
    assert status == 0, said
    counted = sum(report["bytes"].values()) - report["bytes"]["upkeep"]
    # One copy is enough, since a keeper that is late catches up as upkeep.
    return (counted >= KEYS * RANDOM_BYTES) == control, f"the report has {report['bytes']}"
