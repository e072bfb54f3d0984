"""A client reads a large table steadily, at 10 KB/s for 70 s, and then the rest at once. Only a transfer that
stalls for 60 s may be closed. In the control, it is slow for 5 s."""

import http.client
import time

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    text = captures(200_000)
    c.must("submit", "t", stdin=text)
    connection = c.connect(0)
    connection.request("GET", "/v1/tables/t/keys", None, {"Authorization": f"Bearer {c.token}"})
    answer = connection.getresponse()
    received = 0
    try:
        for _ in range(50 if control else 700):
            received += len(answer.read(1000))
            time.sleep(0.1)
        received += len(answer.read())
    except (OSError, http.client.HTTPException) as error:
        return True, f"{type(error).__name__} after the slow start"
    return received != len(text), f"{received} of {len(text)} bytes came"
