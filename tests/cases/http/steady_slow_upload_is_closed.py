"""A program pipes its keys into an upload as it makes them, as with `crawler | curl -T -`: a line every
tenth of a second, for 70 s. Only a transfer that stalls for 60 s may be closed. In the control, the lines are
long."""

import http.client
import json
import time

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    sent: list[bytes] = []

    def lines():
        while time.monotonic() < began + 70:
            sent.append(b"org,example)/%06d/%s\n" % (len(sent), b"x" * (500 if control else 50)))
            yield sent[-1]
            time.sleep(0.1)

    began = time.monotonic()
    try:
        status, body, _ = c.request(0, "PUT", "/v1/tables/t", lines())
    except (OSError, http.client.HTTPException) as error:
        return True, f"{error!r} after {time.monotonic() - began:.0f} s and {len(sent)} lines"
    assert status == 202, body
    c.must("job", "wait", json.loads(body)["job"])
    c.require_table("t", b"".join(sent))
    return False, f"{len(sent)} lines were committed"
