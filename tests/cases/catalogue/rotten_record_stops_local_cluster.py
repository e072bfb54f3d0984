"""While a cluster of `cluster up` runs, 16 bytes of its file `secrets/installed` are overwritten. Its cluster
file, secrets and data are sound, so it must go on serving. In the control the same bytes are written back."""

import time

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"b\na\n")
    with open("cluster/secrets/installed", "r+b") as record:
        start = record.read(16)
        record.seek(0)
        record.write(start if control else b"\xff" * 16)
    time.sleep(30)  # longer than a lease on the secrets
    status, body, _ = c.ask(0, "/v1/tables/t/keys", timeout=20)
    return body != b"a\nb\n", f"GET /keys gives {status}: {body!r}"
