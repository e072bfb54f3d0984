"""Release 0.6.0, whose merges drop the keys of takedowns, has accepted one when all nodes are stopped for the
upgrade. After a `lift`, the keys must be back. In the control the new release had accepted it."""

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control):
    need(LAST_RELEASE.exists(), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(4, program=BINARY if control else LAST_RELEASE)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"org,hidden)/\norg,shown)/\n")
    c.must("takedown", "add", "t", "--prefix", "org,hidden)")
    for node in range(4):
        write(f"{ROOT}/in/n{node}", [b"org,new)/%d\n" % node])
    c.kill(3)  # the merge waits for its file
    job = c.detach("merge", "t", "--local", ROOT + "/in/{node}")
    c.kill(*range(3))

    c.program = BINARY
    c.start(*range(4))
    c.ready()
    status, _, said = c.attempt("job", "wait", job)
    assert status == 0 or (not control and "merge again" in said), said
    c.must("takedown", "lift", "t", 1)
    return b"org,hidden)/" not in c.keys("t"), f"the table has {c.keys('t')}, and the merge said: {said}"
