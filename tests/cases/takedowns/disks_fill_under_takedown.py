"""All disks fill while a takedown of 12 MB is on its way to the keepers. Thin links make that fall between
their last word on room and a write. `rm` and reads must work afterwards. In the control no disk fills."""

import os
import random
import subprocess

from cases.takedowns.takedown_on_full_disks_stops_cluster import fill_disks
from cases.rig.basics import need_luck, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="1G", own_disks=True)
    for table in ("index", "old", "small"):
        c.must("submit", table, "--mirror", "before-commit", stdin=b"key\n")
    dice = random.Random(1)
    listed = c.write("list", [dice.randbytes(500).hex().encode() for _ in range(12_000)])
    log = f"{c.disk(c.leader_number())[0]}/catalog/records"
    before = os.path.getsize(log)
    c.slow_links("20mbit")
    adding = c.spawn("takedown", "add", "index", "--keys", listed, stderr=subprocess.STDOUT, text=True)
    until(lambda: os.path.getsize(log) > before + 2_000_000, "the takedown's first writes")
    if not control:
        fill_disks(c)
    said = adding.communicate(timeout=100)[0].strip()
    need_luck(control or adding.returncode != 0, "disks that are full before the takedown has ended")
    c.slow_links("1gbit")
    removed, read = c.attempt("rm", "old", timeout=60), c.attempt("cat", "small", timeout=60)
    return removed[0] != 0 or read[:2] != (0, b"key\n"), f"{said[-200:]}; rm: {removed}; cat: {read}"
