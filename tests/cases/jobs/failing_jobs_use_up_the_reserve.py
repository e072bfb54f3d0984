"""On full disks, a script goes on submitting jobs, which fail. `rm` and reads must still work afterwards. In
the control it stops after a few."""

from concurrent.futures import ThreadPoolExecutor

from cases.takedowns.takedown_on_full_disks_stops_cluster import fill_disks
from cases.rig.basics import ROOT
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3, memory="1G", own_disks=True)
    for table in ("old", "small"):
        c.must("submit", table, "--mirror", "before-commit", stdin=b"key\n")
    fill_disks(c)
    missing = ROOT + "/in/" + "/".join(["x" * 200] * 18)

    def try_once(number):
        return c.attempt("submit", f"t{number % 8}", "--shared", missing, timeout=10)[0] == 0

    with ThreadPoolExecutor(8) as pool:
        for _ in range(1 if control else 12):
            assert not any(pool.map(try_once, range(64)))
            if c.attempt("ls", timeout=10)[0] != 0:
                break
    (removed, _, said), read = c.attempt("rm", "old", timeout=30), c.attempt("cat", "small", timeout=30)[0]
    return removed != 0 or read != 0, f"rm exits {removed} and cat {read}: {said[-200:]}"
