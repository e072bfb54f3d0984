"""A table's restore is queued when the whole cluster is stopped for its backup, and commits afterwards. The
cluster is then restored from that backup, so the job is open again, and must go on. In the control the
table's backup has no takedown."""

import os
import subprocess

from cases.rig.basics import ROOT, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_text

ALL = range(3)
VAULT = ROOT + "/vault"


def show(control):
    os.mkdir(VAULT)
    c = HostCluster(len(ALL), inputs=VAULT, options=["--output-root", VAULT])

    def while_stopped(command):
        c.stop(*ALL)
        shell(command)
        c.start(*ALL)
        c.ready()

    c.must("submit", "t", stdin=b"a\nb\n")
    if not control:
        c.must("takedown", "add", "t", "--prefix", "a")
    c.must("backup", "t", VAULT + "/t")
    ahead = subprocess.Popen(c.argv("submit", "copy", "--patience", "10s"), stdin=subprocess.PIPE)
    ahead.stdin.write(url_text("ahead", 100_000))
    until(lambda: b"loading" in c.must("job", "list"), "the upload")
    job = c.detach("restore", "copy", VAULT + "/t")
    while_stopped(f"kill -9 {ahead.pid} && tar -SPcf backup.tar {c.data}/n?")
    c.must("job", "wait", job)
    while_stopped(f"rm -rf {c.data}/* && tar -Pxf backup.tar")
    status, _, said = c.attempt("job", "wait", job)
    return status != 0 or c.must("cat", "copy") != c.must("cat", "t"), f"exit {status}: {said[-300:]}"
