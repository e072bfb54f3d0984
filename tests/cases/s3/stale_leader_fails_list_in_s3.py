"""A `--shared-list` lies in S3, and names files on a mount. The leader's machine has a stale view of that
mount. Its file is the newer, so nothing proves it stale: the job must commit the others' file, or fail and
name it and the machine. In the control, the list is a file."""

from s3_fixture import BUCKET, node_environment

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    path = write(f"{ROOT}/in/shared/keys", [url_text("new", 5000)])
    write(f"{ROOT}/stale/keys", [url_text("old", 100)])
    write(f"{ROOT}/in/list", [line := path.encode() + b"\n"])
    minio.put("list", line)
    c = LocalCluster(3, inputs=[f"{ROOT}/in", f"s3://{BUCKET}/"], env=node_environment(proxy.endpoint))

    def restart(name):
        c.restart_gently(name, [(f"{ROOT}/stale", f"{ROOT}/in/shared")] if name == "n0" else [])

    restart("n0")
    c.make_leader("n0", restart)
    source = f"{ROOT}/in/list" if control else f"s3://{BUCKET}/list"
    status, _, said = c.attempt("submit", "t", "--shared-list", source, "--patience", "30s")
    is_clear = status == 1 and f"differ on {path}" in said and "n0" in said
    is_right = len(c.keys("t")) == 5000 if status == 0 else is_clear
    return not is_right, f"submit exits {status}: {said[-300:]}"
