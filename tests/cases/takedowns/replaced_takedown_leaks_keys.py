"""A takedown is replaced, by adding the new one and then lifting the old one, while a slow client opens the
table. strace delays each of the client's sends by 0.4 s. In the control, the old one is not lifted."""

import subprocess
import time
from pathlib import Path

from cases.rig.basics import ROOT, need_program
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

SLOWLY = "strace -f -o trace -s 200 -e trace=sendmsg,sendto -e inject=sendmsg,sendto:delay_exit=400000"


def show(control):
    need_program("strace")
    c = LocalCluster(4)
    keys = [b"key%06d\n" % n for n in range(20000)]
    hidden = set(keys[::20])
    path, trace = write(ROOT + "/in", keys), Path("trace")
    write("list", sorted(hidden))
    for table in [f"slowtable{n}" for n in range(5)]:
        c.must("submit", table, "--shared", path, "--mirror", "before-commit")
        c.must("takedown", "add", table, "--keys", "list")
        with open("out", "wb") as out:
            reader = subprocess.Popen([*SLOWLY.split(), *c.argv("cat", table)], stdout=out)
        while reader.poll() is None and not (trace.exists() and table in trace.read_text()):
            time.sleep(0.01)
        time.sleep(0.05)
        c.must("takedown", "add", table, "--keys", "list")
        if not control:
            c.must("takedown", "lift", table, 1)
        status = reader.wait()
        if leaked := hidden & set(Path("out").read_bytes().splitlines(True)):
            return (
                True,
                f"cat exited {status} with {len(leaked)} keys that a takedown covered at every moment",
            )
        if status != 0:
            return True, f"cat exited {status}"
        assert not hidden & set(c.must("cat", table).splitlines(True))
    return False, "no hidden key was printed"
