"""n0 was started with the endpoint of another store, which has a bucket of the same name. A first export must
be whole in the store of the other three, or fail clearly. Once the operator has named that store, all exports
must be whole there. In the control, all have the same endpoint, and nothing is named.
Variant `cut_off`: three of five have the right endpoint, and the others have none that answers."""

from s3_fixture import BUCKET, Minio, node_environment, reserve_port

from cases.rig.basics import AT_END
from cases.rig.exports import asks_for_root
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control, cut_off=False):
    minio, _ = start_s3()
    other = AT_END.enter_context(Minio("other"))
    nowhere = f"http://127.0.0.1:{AT_END.enter_context(reserve_port()).getsockname()[1]}"
    env = node_environment(nowhere if cut_off else minio.endpoint)
    c = LocalCluster(5 if cut_off else 4, memory="256M", outputs=[f"s3://{BUCKET}/"], env=env)
    c.env |= node_environment((minio if control or cut_off else other).endpoint)
    for name in ["n0", "n2", "n4"] if cut_off else ["n0"]:
        c.restart_gently(name)
    if not control and not cut_off:
        c.must("submit", "first", stdin=b"a\n")
        status, _, said = c.attempt("export", "first", f"s3://{BUCKET}/first")
        if list(map(minio.get, minio.keys("first/part-"))) != [b"a\n"] and not asks_for_root(status, said):
            return True, f"the first export is not there, and exits {status}: {said}"
        c.must("output-root", "set", f"s3://{BUCKET}/", "--node", "n1")
    astray = failed = 0
    for number in range(2 if cut_off else 24):
        c.must("submit", f"t{number}", stdin=(text := url_text(str(number), 1000)))
        target, parts = f"s3://{BUCKET}/e{number}", 8 if number % 6 == 1 else 1
        status, _, said = c.attempt("export", f"t{number}", target, "--parts", parts)
        print(status, said)
        failed += status != 0
        stored = b"".join(map(minio.get, minio.keys(f"e{number}/part-")))
        astray += status == 0 and stored != sorted_text(text)
    return bool(astray or failed), f"{astray} exports succeeded but are not in the store, and {failed} failed"
