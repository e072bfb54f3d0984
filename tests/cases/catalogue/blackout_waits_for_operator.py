"""Three machines lose power, and only two come back. In the control, all do. `four`: of four machines, two
are lost one after the other, of which one runs etcd."""

import time

from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control, four=False):
    c = HostCluster(4 if four else 3)
    keys = url_lines("real", 5000)
    c.put("index", keys, "--mirror", "before-commit")
    if four:
        c.stop(3, kill=True)
        time.sleep(15)  # its copies are replaced
        c.stop(*[] if control else [2], kill=True)
        time.sleep(20)
    else:
        c.stop(0, 1, 2, kill=True)
        c.start(*range(3 if control else 2))
    time.sleep(5)
    status, out, said = c.attempt("cat", "index")
    if (status, out) == (0, sorted_lines(keys)):
        return False, "the table is served"
    c.attempt("cluster", "recover", "--without", "n2,n3" if four else "n2", "--accept-loss", show=True)
    whole = c.attempt("cat", "index")[1] == sorted_lines(keys)
    return True, f"cat exits {status}: {said[-170:]}; whole after recover: {whole}"
