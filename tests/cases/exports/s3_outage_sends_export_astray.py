"""n0 was started with the endpoint of another store. The store of the other three restarts, and drops
connections for 8 s, just as an export begins. It must fail, or be whole in their store. In the control, that
store stays up."""

import threading

from s3_fixture import BUCKET, Minio, node_environment

from cases.rig.basics import AT_END
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    other = AT_END.enter_context(Minio("other"))
    c = LocalCluster(4, outputs=[f"s3://{BUCKET}/"], env=node_environment(proxy.endpoint))
    c.env |= node_environment(other.endpoint)
    c.restart_gently("n0")
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    if not control:
        proxy.meddle = lambda request: "drop"
        threading.Timer(8, proxy.reset).start()
    status, _, said = c.attempt("export", "t", f"s3://{BUCKET}/e", "--parts", 4)
    stored = b"".join(map(minio.get, minio.keys("e/part-")))
    seen = f"exit {status} ({said}); the store has {minio.keys('e/')}, and the other {other.keys('e/')}"
    return status == 0 and stored != sorted_text(text), seen
