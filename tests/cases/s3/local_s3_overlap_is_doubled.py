"""`--local 's3://crawl/in/{node}*'` on eleven nodes, so that n1's pattern also matches n10's object. The job
must read that once, or fail. The control has the same names as files."""

import os

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(11, memory="64M", inputs=[f"{ROOT}/inputs", "s3://crawl/in"], env=s3_env(proxy, True))
    names = [f"n{node}-0" for node in range(11)] + [f"n1-{number}" for number in range(1, 600)]
    for size, name in enumerate(names):
        text = f"{name}/{'x' * size}\n".encode()
        if control:
            with open(os.path.join("inputs", name), "wb") as file:
                file.write(text)
        else:
            minio.put(f"in/{name}", text)
    place = f"{ROOT}/inputs" if control else "s3://crawl/in"
    status, _, said = c.attempt("submit", "t", "--local", place + "/{node}*")
    if status != 0:
        return False, f"the job failed: {said.splitlines()[-1]}"
    keys = c.keys("t")
    return len(keys) != len(names), f"exit 0 with {len(keys)} keys, of which {len(set(keys))} differ"
