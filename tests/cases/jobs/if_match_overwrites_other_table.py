"""While an upload with If-Match is on its way, the table is removed and made anew, with the same version
number. The upload must not overwrite it."""

import json
import time

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)

    def tag():
        return c.request(0, "HEAD", "/v1/tables/t/keys")[2]["ETag"]

    c.must("submit", "t", "--keep", 1, "--mirror", "before-commit", stdin=b"first\n")
    first = tag()

    body = b"edited from first\n" * 1000
    put = c.connect(1)
    put.putrequest("PUT", "/v1/tables/t")
    for name, value in {
        "Authorization": "Bearer " + c.token,
        "If-Match": first,
        "Content-Length": len(body),
    }.items():
        put.putheader(name, value)
    put.endheaders(body[:100])
    time.sleep(1)

    # While that body is on its way, somebody else makes the table anew.
    if not control:
        c.must("rm", "t")
    c.must("submit", "t", "--keep", 1, "--mirror", "before-commit", stdin=b"somebody else\n")
    second = tag()

    put.send(body[100:])
    answer = put.getresponse()
    status, text = answer.status, answer.read()
    state = "refused"
    if status == 202:
        state = json.loads(c.request(0, "GET", f"/v1/jobs/{json.loads(text)['job']}?wait=30s")[1])["state"]
    kept = c.must("cat", "t") == b"somebody else\n"
    return not kept, (
        f"PUT with If-Match {first} got {status} and was {state} while the ETag was "
        f"{second}; the other writer's table is {'intact' if kept else 'overwritten'}"
    )
