"""Two jobs fail on 0.7.0, for the line ends of their `--remove` lists, with errors that quote a listed
key. After the upgrade, the read-only token must not see it. In the control, they fail after the upgrade."""

from cluster_fixture import BINARY

from cases.upgrades._last_release import last_release
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), program=BINARY if control else last_release())
    for listed in b"secret\r\n", b"secret\rother\r":
        status, _, said = c.attempt("submit", "t", "--remove", write("list", [listed]), stdin=b"a\nsecret\n")
        assert status == 1 and (control or "secret" in said), said
    c.stop(*ALL)
    c.program = BINARY
    c.start(*ALL)
    c.ready()
    for job in c.json("job", "list", "--json")["jobs"]:
        for path in "/v1/jobs", f"/v1/jobs/{job['job']}":
            _, body, _ = c.request(0, "GET", path, token=c.reader_token)
            assert b"line ends" in body, body
            if b"secret" in body:
                return True, f"{path} quotes the key"
    return False, "no error quotes the key"
