"""A quiet cluster takes an append with a request id. Long after its ten minutes, other lines are appended
under that id, and must be taken. In the control 70 other appends came in between.

The nodes' waits are a sixtieth as long, except in the variant `unhurried`."""

import time

from cases.rig.local import LocalCluster


def show(control, unhurried=False):
    c = LocalCluster(3, env=None if unhurried else {"PREFIXSORT_HASTE": "60"})
    c.must("append", "live", "--request-id", "batch-1", stdin=b"monday\n")
    for _ in range(70 if control else 3):
        c.must("append", "other", stdin=b"line\n")
    time.sleep(660 if unhurried else 20)
    status, _, said = c.attempt("append", "live", "--request-id", "batch-1", stdin=b"tuesday\n")
    return status != 0, f"the second append exits {status}: {said}"
