"""No fault. Six tables have a takedown within the limit each, and one `cat` of each starts at the same
time. In the control, the six readers read the same table."""

import base64
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import ROOT, say
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

TABLES, MEMORY, KEYS = 6, "1G", 120_000


def show(control):
    c = LocalCluster(3, memory=MEMORY)
    dice = random.Random(1)
    keys = [base64.b64encode(dice.randbytes(75)) + b"\n" for _ in range(KEYS)]
    write("list", keys)
    path = write(ROOT + "/in", [*keys[:20000], b"stays\n"])
    tables = [f"t{n}" for n in range(TABLES)]
    for table in tables:
        c.must("submit", table, "--shared", path, "--mirror", "before-commit", "--keep", TABLES)
        c.must("takedown", "add", table, "--keys", "list")

    def read(name):
        began = time.time()
        status, out, _ = c.attempt("cat", name, timeout=60)
        assert status != 0 or out == b"stays\n"
        return status, round(time.time() - began, 1)

    say("one at a time:", [read(table) for table in tables])
    with ThreadPoolExecutor(TABLES) as pool:
        ends = list(pool.map(read, ["t0"] * TABLES if control else tables))
    return any(status != 0 for status, _ in ends), f"six reads at once, as (exit, seconds): {ends}"
