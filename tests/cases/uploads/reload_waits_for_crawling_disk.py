"""One disk of five crawls, and a dataset is loaded again with one more line. A node that hangs or crawls may
cost an upload only seconds. In the control the same files are loaded under a new name, on the same disk."""

import os
import threading
import time

from cases.rig.basics import AT_END
from cases.rig.disks import Mount
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file, write

LIMIT_SECONDS = 35


def crawl(mount):
    while True:
        mount.hang()
        time.sleep(0.8)
        mount.resume()
        time.sleep(0.0001)


def show(control):
    c = HostCluster(5, start=False)
    os.makedirs("behind")
    os.makedirs(c.data)
    mount = Mount("behind", c.disk(4)[0], options=())
    AT_END.callback(mount.close)
    c.start(*range(5))
    while c.ready()["leader"] == "n4":
        c.stop(4)
        time.sleep(2)
        c.start(4)
    c.must("load", "d", url_file("first", "250M"))
    write("second", [b"one more\n"])
    threading.Thread(target=crawl, args=[mount], daemon=True).start()
    began = time.monotonic()
    status, _, said = c.attempt("load", "e" if control else "d", "first", "second", timeout=LIMIT_SECONDS)
    took = time.monotonic() - began
    c.attempt("cluster", "status", show=True)
    return status != 0, f"after {took:.0f} s the load exits {status}: {said[-200:]}"
