"""Three machines lose two for good. The operator adds two hosts and runs recover, as docs/catalogue.md
says."""

import shutil
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    count = 4 if control else 3  # the control loses two of four
    lost = range(2 if control else count // 2 + 1)
    c = HostCluster(count)
    for table in "abcdef":
        c.put(table, url_lines(table, 1000), "--mirror", "before-commit")
    c.must("takedown", "add", "a", "--prefix", "org,a01)")
    c.ready()
    c.stop(*lost, kill=True)
    for i in lost:
        for folder in c.disk(i):
            shutil.rmtree(folder, ignore_errors=True)
    for i in range(count, count + len(lost)):
        c.must("cluster", "add", c.host(i))
        c.install(i)
        c.start(i)
    time.sleep(2)
    names = ",".join(f"n{i}" for i in lost)
    options = "--without", names, "--accept-loss"
    for _ in range(2):
        code = c.attempt("cluster", "recover", *options, show=True, timeout=100)[0]
        if code == 0:
            return c.tables() != list("abcdef"), f"recover exits 0, and the tables are {c.tables()}"
    c.attempt("cluster", "status", show=True)
    c.attempt("cluster", "replace", "n0", show=True, timeout=45)
    say("the lost machines are rebuilt at their old addresses, with empty disks")
    for i in lost:
        c.install(i)
        c.start(i)
    c.ready(45, must=False)
    c.attempt("ls", show=True)
    return (
        True,
        f"recover exits {code} twice; the survivor had the catalogue: "
        f"with empty stand-ins at the old addresses, ls shows {c.tables()}",
    )
