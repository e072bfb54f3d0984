"""The input lies in `site1` and `site2`, and the leader's machine has come up without the mount of `site2`.
Finished files keep arriving in `site1`. With one machine at fault, a `--shared` job must commit. In the
control, no files arrive."""

import itertools
import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data, bare = Path(ROOT, "data"), Path(ROOT, "bare")
    bare.mkdir()
    for number in range(3000):
        write(data / "site1" / f"old{number}", [b"site1 %d\n" % number])
    write(data / "site2" / "old", [old := url_text("site2", 1000)])
    c = LocalCluster(3, inputs=[data])

    def restart(name):
        c.restart_gently(name, [(bare, data / "site2")] if name == "n0" else [])

    restart("n0")
    c.make_leader("n0", restart)
    ended = threading.Event()

    def deliver():
        for number in itertools.takewhile(lambda _: not ended.is_set() and not control, itertools.count()):
            draft = write(data / "site1" / ".draft", [b"new %d\n" % number])
            os.rename(draft, data / "site1" / f"new{number}")
            time.sleep(0.002)

    threading.Thread(target=deliver, daemon=True).start()
    status, _, said = c.attempt("submit", "t", "--shared", data / "*" / "*", "--patience", "20s")
    ended.set()
    assert status != 0 or set(old.splitlines()) <= set(c.keys("t"))
    return status != 0, f"submit exits {status}: {said[-400:]}"
