"""The disk of a node hangs during an HTTP upload to it, and the client leaves. The table's next job must
commit."""

from sorted_keys import as_lines

from cases.rig.basics import until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    hung = (c.leader_number() + 1) % 4
    keys = url_keys("3M", 1)
    path = c.write("keys", keys)
    put = c.connect((hung + 1) % 4 if control else hung)
    body = as_lines(keys)
    put.putrequest("PUT", "/v1/tables/t")
    put.putheader("Authorization", "Bearer " + c.token)
    put.putheader("Content-Length", len(body))
    put.endheaders(body[:1_200_000])
    until(lambda: c.json("job", "list", "--json")["jobs"], what="the upload")
    c.freeze(hung)
    put.sock.settimeout(20)
    try:
        put.send(body[1_200_000:])
        print("the upload got", put.getresponse().status)
    except OSError as error:
        print("the HTTP client gave up:", error)
    put.close()

    job = c.detach("submit", "t", "--shared", path, "--from-scratch")
    status, seconds = c.follow(job, 220)
    return status["state"] != "committed", (
        f"{seconds:.0f} s after the HTTP client had gone, the "
        f"table's next job is {status['state']} {status['phase']}"
    )
