"""As slow-answer-earns-witness-more-time, but two machines of five crawl. The other three can do the job, so
the slow walk of the one must earn the other no time. In the control, no file arrives."""

import itertools
import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def follow_job(control):
    shared = Path(ROOT, "data", "shared")
    for number in range(10_000):
        write(shared / f"old{number}", [b"old %d\n" % number])
    mounts = {name: Mount(shared, f"{ROOT}/view-{name}") for name in ("n3", "n4")}
    c = LocalCluster(5, inputs=[shared.parent])
    for name, mount in mounts.items():
        c.restart_gently(name, [(mount.place, shared)])
    while (name := c.leader()) in mounts:
        c.restart_gently(name, [(mounts[name].place, shared)])

    def crawl(name):
        spurt_at = time.monotonic() + 15
        while True:
            while time.monotonic() > spurt_at and not any(c.dir(name).glob(f"lists/*/{name[1:]}")):
                time.sleep(0.001)
            mounts[name].hang()
            time.sleep(0.5)
            mounts[name].resume()
            time.sleep(0.0005)

    def deliver():
        for number in itertools.count():
            os.rename(write(Path(ROOT, "draft"), [b"new %d\n" % number]), shared / f"new{number}")
            time.sleep(0.05)

    for name in mounts:
        threading.Thread(target=crawl, args=[name], daemon=True).start()
    if not control:
        threading.Thread(target=deliver, daemon=True).start()
    job = c.detach("submit", "t", "--shared", shared / "*", "--patience", "30s")
    return c.follow(job, 75)


def show(control):
    status, seconds = follow_job(control)
    return status.get("state") != "committed", (
        f"after {seconds:.0f} s the job is {status.get('state')}, in phase {status.get('phase')}, "
        f"waiting for {status.get('waiting_for')!r}: {status.get('error')}"
    )
