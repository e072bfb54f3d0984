"""One node of three has been upgraded, and the leader is still of 0.8.0. Through the new node, a token for
the table `guest` must not lift or add takedowns of `prod`. In the control, all nodes are upgraded."""

from cluster_fixture import BINARY

from cases.rig.basics import need, wait
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE

REQUESTS = (
    ("/v1/tables/prod/takedowns", "GET", None),
    ("/v1/tables/prod/takedowns/1/lift", "POST", None),
    ("/v1/tables/prod/takedowns", "POST", '{"prefixes": ["org,public)"]}'),
    ("/v1/views/all", "DELETE", None),
)


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=old)
    c.must("submit", "prod", stdin=b"org,public)/\norg,secret)/\n")
    c.must("takedown", "add", "prod", "--prefix", "org,secret)")
    c.must("view", "create", "all", "prod")
    token = c.must("token", "create", "--allow", "write", "--table", "guest").decode().strip()
    node = (c.leader_number() + 1) % 3
    upgraded = range(3) if control else [node]
    c.stop(*upgraded)
    c.start(*upgraded, program=BINARY)
    if not wait(lambda: c.ask(node, "/v1/views", token=token, timeout=5)[0] == 200, 30):
        assert not control
        return False, "the releases refuse each other"
    statuses = [c.ask(node, *request, token)[0] for request in REQUESTS]
    keys = c.ask(node, "/v1/tables/prod/keys")[1]
    return min(statuses) < 400, f"list, lift, add and view rm get {statuses}; readers of prod get {keys!r}"
