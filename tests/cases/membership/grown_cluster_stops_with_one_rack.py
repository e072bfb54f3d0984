"""A cluster begins with one host in each of three racks, and grows by `cluster add`, rack by rack, to three,
two and two hosts. No command warns. Then the first rack loses power. In the control `cluster init` is given
the same seven hosts.

With three racks of two machines, the catalogue survives the loss of any rack."""

import os

from cluster_fixture import Hosts

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines

RACKS = "abcaabc"


class RackCluster(HostCluster):
    def __init__(self, racks):
        os.makedirs(folder := f"{ROOT}/c")
        Hosts.__init__(self, folder, len(racks), racks=racks, memory="128M")
        self.admin, self.data = str(self.file.parent), f"{folder}/data"
        self.start(*range(len(racks)))
        self.ready()


def show(control):
    c = RackCluster(RACKS if control else RACKS[:3])
    for machine in range(len(c.config()["nodes"]), len(RACKS)):
        status, _, said = c.attempt("cluster", "add", c.host(machine), "--rack", RACKS[machine])
        assert status == 0, said
        c.start(machine)
        c.ready()
    keys = url_lines("k", 20000)
    c.put("index", keys, "--mirror", "before-commit")
    c.attempt("cluster", "status", show=True)
    c.attempt("ls", show=True)
    racks = "".join(RACKS[int(name[1:])] for name in c.config()["keepers"])
    say("the keepers' racks:", racks)

    c.kill(*[machine for machine, rack in enumerate(RACKS) if rack == "a"])
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    is_whole = status == 0 and c.must("cat", "index") == sorted_lines(keys)
    return not is_whole, f"keepers in racks {racks}; without rack a, a write exits {status}: {said[-200:]}"
