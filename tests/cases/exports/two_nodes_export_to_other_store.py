"""Two machines of six were started with the endpoint of another store, which has a bucket of the same name,
as after a move that missed them. An export that succeeds must be whole in the store of the other four. In the
control, only one machine has the other endpoint."""

from s3_fixture import BUCKET, Minio, node_environment

from cases.rig.basics import AT_END
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, _ = start_s3()
    other = AT_END.enter_context(Minio("other"))
    c = LocalCluster(6, outputs=[f"s3://{BUCKET}/"], env=node_environment(minio.endpoint))
    c.env |= node_environment(other.endpoint)
    for name in ["n0"] if control else ["n0", "n1"]:
        c.restart_gently(name)
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    astray = failed = 0
    for number in range(6):
        status, _, said = c.attempt("export", "t", f"s3://{BUCKET}/e{number}", "--parts", 4)
        print(status, said, minio.keys(f"e{number}/"), other.keys(f"e{number}/"))
        failed += status != 0
        stored = b"".join(map(minio.get, minio.keys(f"e{number}/part-")))
        astray += status == 0 and stored != sorted_text(text)
    return astray > 0, f"of 6 exports, {astray} exit 0 but are not in the store, and {failed} failed"
