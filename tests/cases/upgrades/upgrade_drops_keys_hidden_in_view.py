"""Under 0.8.0, an embargo hides a host in the view `public`, while staff read it in the table. After the
upgrade and one night, the table must still have the host, or the night must fail. In the control, the nodes
are restarted without an upgrade."""

from cluster_fixture import BINARY

from cases.rig.basics import need
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE

KEYS = b"org,embargo)/\norg,open)/\n"


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=old)
    c.must("submit", "staff", stdin=KEYS)
    c.must("view", "create", "public", "staff")
    c.must("takedown", "add", "public", "--prefix", "org,embargo)")
    assert c.must("cat", "staff") == KEYS
    c.stop(*range(3))
    c.program = old if control else BINARY
    c.start(*range(3))
    c.ready()
    upgraded = c.keys("staff")
    c.attempt("submit", "staff", stdin=KEYS)
    c.must("takedown", "lift", "public", "1")
    lifted = c.keys("staff")
    return lifted != KEYS.split(), f"the table has {upgraded}, and after a night and the lift {lifted}"
