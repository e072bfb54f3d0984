"""One of four machines is gone for good. Its successor gets the same address, and docs/nightly.md is
followed."""

import shutil
import time

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("a", 20000)
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(3, kill=True)
    shutil.rmtree(c.disk(3)[0])
    if c.attempt("cluster", "add", c.host(4 if control else 3), show=True)[0] != 0:
        return False, "the host was refused"
    c.install(4)
    c.start(4)
    time.sleep(6)
    if "cluster replace" in c.attempt("cluster", "drain", "n3", show=True)[2]:
        c.attempt("cluster", "replace", "n3", show=True)
    time.sleep(3)
    c.attempt("cluster", "status", show=True)
    keepers = c.config()["keepers"]
    # Later, n0's machine is to go too.
    moved = c.attempt("cluster", "replace", "n0", timeout=140, show=True)[0]
    if moved != 0:
        moved = c.attempt("cluster", "replace", "n0", "n4", timeout=140, show=True)[0]
    down = [member["machine"] for member in c.status()["etcd"] if member["state"] != "up"]
    return (
        len(keepers) < 4 or moved != 0,
        f"four running machines have the keepers {keepers}; `replace n0` "
        f"to the new host exits {moved}, and etcd members down: {down}",
    )
