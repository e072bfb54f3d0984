"""Under 0.8.0, two views of one table each have a takedown that is within the limit. After the upgrade, one
more short takedown must still be accepted. In the control, the nodes are restarted without an upgrade."""

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write_keys
from cases.runner import OLD_RELEASE


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=old, memory="64M")
    c.must("submit", "t", stdin=b"org,public)/\norg,secret)/\n")
    for view in ("eu", "us"):
        c.must("view", "create", view, "t")
        write_keys(f"{ROOT}/{view}", [f"org,{view})/{number:092}".encode() for number in range(4500)])
        c.must("takedown", "add", view, "--keys", f"{ROOT}/{view}")
    c.stop(*range(3))
    c.program = old if control else BINARY
    c.start(*range(3))
    c.ready()
    status, _, said = c.attempt("takedown", "add", "t", "--prefix", "org,secret)")
    return status != 0, f"takedown add exits {status}: {said}"
