"""One of four machines dies. The spare that takes its place once served a trial cluster, and still has
that cluster's data folder, which has the same default path and node name."""

import os
import shutil
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    trial = HostCluster(4, "trial")
    trial.put("toy", url_lines("toy", 100))
    for _ in range(2):  # it was restarted twice in its life
        trial.stop(*range(4))
        trial.start(*range(4))
        trial.ready()
    trial.stop(*range(4))

    real = HostCluster(4, "real")  # other addresses, other secrets
    keys = url_lines("real", 50000)
    real.put("index", keys, "--mirror", "before-commit")
    real.must("takedown", "add", "index", "--prefix", "org,real07)")
    want = sorted_lines(key for key in keys if not key.startswith(b"org,real07)"))
    real.attempt("ls", show=True)

    real.stop(3, kill=True)
    shutil.rmtree(real.disk(3)[0])
    if not control:  # else the spare's disk is empty
        os.rename(trial.disk(3)[0], real.disk(3)[0])
    real.start(3)
    time.sleep(15)
    real.attempt("cluster", "status", show=True)
    real.attempt("ls", show=True)
    code, out, err = real.attempt("cat", "index")
    if (code, out) == (0, want):
        return False, "the table is whole" + ("" if real.running(3) else ", and n3 refused the folder")
    say("taking the spare away again, and restarting the three sound machines")
    real.stop(*range(4))
    real.start(*range(3))
    real.ready()
    return (
        True,
        f"cat index: {err.strip()[:60]!r}; the real cluster "
        f"lists {real.tables()}, even with the spare stopped",
    )
