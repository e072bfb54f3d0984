"""A cluster is rebuilt from its inputs, so only the backups still know a takedown. That list is damaged: a
byte of it is wrong during the nightly backup. The backup must fail, or keep the takedown, or say that it has
dropped it. In the control the file is sound."""

import glob
import shutil
from pathlib import Path

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.disks import flip

PLACE = VAULT + "/t"


def build():
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    return c


def show(control):
    c = build()
    c.must("takedown", "add", "t", "--prefix", "secret", "--reason", "court order 17")
    c.must("backup", "t", PLACE)
    c.down()
    shutil.rmtree(c.folder)
    (path,) = (one for one in glob.glob(PLACE + "/files/*") if b"court order 17" in Path(one).read_bytes())
    sound = Path(path).read_bytes()
    if not control:
        flip(path)
    c = build()
    status, _, said = c.attempt("backup", "t", PLACE)
    Path(path).write_bytes(sound)  # as from the place's own snapshot
    for number in (1, 2) if status == 0 else (1,):
        c.must("restore", f"r{number}", PLACE, "--backup", number)
    served = c.keys("r1")
    saw = f"backup exits {status}: {said}; backup 1 serves {served}"
    return b"secret" in served and "takedown" not in said, saw
