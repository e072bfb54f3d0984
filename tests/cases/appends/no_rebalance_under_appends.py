"""An empty node joins while a table takes steady appends. Moves "yield to jobs for up to ten minutes", which
PREFIXSORT_HASTE makes ten seconds. After six times that, it should have its share. In the control, the
appends go to another table."""

import threading

from cases.copies._keys import keys
from cases.rig.basics import wait
from cases.rig.local import LocalCluster


def show(control, haste=60):
    c = LocalCluster(4, env={"PREFIXSORT_HASTE": str(haste)})
    c.must("cluster", "drain", "n3")
    c.must("submit", "t", "--mirror", "before-commit", stdin=keys(1, 500_000))
    done = threading.Event()

    def post(writer):
        for number in range(10_000):
            if not done.is_set():
                c.ask(0, f"/v1/tables/{'other' if control else 't'}/append", "POST", keys(writer + number, 2))

    for writer in (10_000, 20_000, 30_000):
        threading.Thread(target=post, args=[writer], daemon=True).start()
    c.must("cluster", "drain", "n3", "--undo")

    def share():
        holders = sum(c.holders("t"), [])
        return 4 * holders.count("n3") / len(holders)

    wait(lambda: share() >= 0.6, 60, 2)  # `ls` also counts copies in transit, which an append may replace
    got, version = share(), c.table("t")["version"]
    done.set()
    return got < 0.5, f"at version {version}, n3 has {got:.2f} of the mean number of copies"
