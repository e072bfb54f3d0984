"""One machine of four, not the leader's, has a crawling mount of the shared folder: its server answers a few
requests twice a second. Finished files keep being renamed into that folder. The other three can do the job,
so it must end within seconds. In the control, no file arrives."""

import itertools
import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control, spurt=False):
    shared = Path(ROOT, "data", "shared")
    for number in range(10_000):
        write(shared / f"old{number}", [b"old %d\n" % number])
    mount = Mount(shared, f"{ROOT}/view")
    c = LocalCluster(4, inputs=[shared.parent])
    c.restart_gently("n3", [(mount.place, shared)])
    while c.leader() == "n3":
        c.restart_gently("n3", [(mount.place, shared)])

    def crawl():
        spurt_at = time.monotonic() + 15
        while True:
            while spurt and time.monotonic() > spurt_at and not any(c.dir("n3").glob("lists/*/3")):
                time.sleep(0.001)
            mount.hang()
            time.sleep(0.5)
            mount.resume()
            time.sleep(0.0005)

    def deliver():
        for number in itertools.count():
            os.rename(write(Path(ROOT, "draft"), [b"new %d\n" % number]), shared / f"new{number}")
            time.sleep(0.05)

    for work in [crawl] if control else [crawl, deliver]:
        threading.Thread(target=work, daemon=True).start()
    job = c.detach("submit", "t", "--shared", shared / "*", "--patience", "30s")
    status, seconds = c.follow(job, 75)
    return status.get("state") != "committed", (
        f"after {seconds:.0f} s the job is {status.get('state')}, in phase {status.get('phase')}, "
        f"waiting for {status.get('waiting_for')!r}: {status.get('error')}"
    )
