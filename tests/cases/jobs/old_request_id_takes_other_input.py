"""Under release 0.4.0 a file is merged with a request id. After the upgrade another file is merged with the
same id. In the control the new release had made the first merge too.

A request id is refused if the request differs, so a merge that exits 0 has its keys in the table."""

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write
from cases.runner import OLD_RELEASE


def show(control):
    need(OLD_RELEASE.exists(), "the program of 0.4.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(4, program=BINARY if control else OLD_RELEASE)
    c.put("index", [b"a\n"])
    c.must("merge", "index", write(ROOT + "/monday", [b"b\n"]), "--request-id", "night")
    c.stop(*range(4))

    c.program = BINARY
    c.start(*range(4))
    c.ready()
    status, _, said = c.attempt("merge", "index", write(ROOT + "/tuesday", [b"c\n"]), "--request-id", "night")
    table = c.must("cat", "index")
    return (status, table) != (1, b"a\nb\n"), f"merge exits {status}, and the table is {table}: {said[-250:]}"
