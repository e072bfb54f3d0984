"""All data folders are restored from one consistent backup. etcd members were moved before and after it
was taken."""

import shutil
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(5)
    keys = url_lines("a", 1000)
    c.put("index", keys, "--mirror", "before-commit")
    first, second, _ = members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    spare, other_spare = [i for i in range(5) if i not in members]

    def replace(old, new):
        c.must("cluster", "replace", f"n{old}", f"n{new}", timeout=150, show=True)
        c.ready()

    replace(first, spare)
    time.sleep(3)
    c.stop(*range(5))
    shutil.copytree(c.data, ROOT + "/backup")
    c.start(*range(5))
    c.ready()
    if not control:
        replace(second, first)
        replace(spare, other_spare)
    c.stop(*range(5))
    shutil.rmtree(c.data)
    shutil.copytree(ROOT + "/backup", c.data)
    c.start(*range(5))
    c.ready(120, must=False)
    c.attempt("cluster", "status", show=True)
    code, out, err = c.attempt("cat", "index")
    if (code, out) == (0, sorted_lines(keys)):
        return False, "the restored cluster serves"
    return True, f"all nodes run, but no leader after 150 s: {err.strip()[-150:]}"
