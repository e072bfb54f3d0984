"""A cluster of five has lost n4, and serves on. It is backed up and moved as docs/backup.md says, with "as
many hosts as the backup has nodes": four. The operator follows what commands advise. In the control, n4 was
replaced before the backup."""

import os
import re
import shutil

from cases.rig.basics import shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    old = HostCluster(5)
    keys = url_lines("a", 2000)
    old.put("index", keys, "--mirror", "before-commit")
    old.destroy(4)
    until(lambda: old.ready()["nodes"][4]["state"] == "down" and old.is_safe("index"), "the repair")
    if control:
        old.must("cluster", "replace", "n4")
    old.stop(*range(4))
    shell(f"tar -C {old.data} -cf backup.tar n0 n1 n2 n3")
    shutil.rmtree(old.data)

    c = HostCluster(4, name="new", start=False)
    os.makedirs(c.data)
    shell(f"tar -C {c.data} -xf backup.tar")
    c.start(*range(4))
    if not c.ready(20, must=False):
        said = c.attempt("ls", show=True, timeout=8)[2]
        if "`prefixsort cluster add`" in said:
            c.must("cluster", "add", c.host(4))
        advice = re.findall(r"`prefixsort (cluster recover [^`]*)`", said)
        for words in [*advice[:1], "cluster recover --without n4"]:
            c.attempt(*words.split(), "--accept-loss", show=True)
    status, out, said = c.attempt("cat", "index")
    return out != sorted_lines(keys), f"cat exits {status}: {said[-250:]}"
