"""One bit of the certificate's key flips in secrets/installed on one host. A client that is a revision
behind runs cluster sync, with no edit."""

import os

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("k", 1000)
    c.put("index", keys)
    laptop = c.client("laptop")
    c.must("cluster", "drain", "n3", "--undo")  # any change, so that the hosts have a record
    key = open(c.admin + "/secrets/key.pem", "rb").read()
    record = c.etc(0) + "/secrets/installed"
    if not control and os.path.exists(record):
        data = bytearray(open(record, "rb").read())
        data[data.index(key) + 40] ^= 0x80
        open(record, "wb").write(data)
    code = c.attempt("cluster", "sync", at=laptop, show=True)[0]
    damaged = sum(
        open(folder + "/secrets/key.pem", "rb").read() != key for folder in [laptop, *map(c.etc, range(4))]
    )
    c.stop(*range(4))
    c.start(*range(4))
    c.ready(20, must=False)
    say(c.log(2).splitlines()[-1][:400], [c.processes[i].poll() for i in range(4)])
    read, out, _ = c.attempt("cat", "index", timeout=45)
    return (
        damaged > 1,
        f"sync exits {code}; key.pem is damaged in {damaged} of 5 folders; "
        f"after a restart cat gives {read} with {len(out.splitlines())} keys",
    )
