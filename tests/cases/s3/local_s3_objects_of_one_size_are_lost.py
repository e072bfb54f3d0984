"""`--local 's3://crawl/in/{node}/*'`, where the nodes' objects have other keys, but one size and the same
first 4 KiB. In the control the sizes differ. With the variant `small`, the large objects differ in size, and
each node also has an object of its own with the same single line."""

from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control, small=False):
    minio, proxy = start_s3()
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(proxy, True))
    objects = {}
    for node in range(3):
        own = 1000 + (node if control or small else 0)
        text = b"".join(b"com,common)/%06d\n" % n for n in range(300))
        objects[f"in/n{node}/keys"] = text + b"".join(b"org,host%d)/%06d\n" % (node, n) for n in range(own))
        if small:
            objects[f"in/n{node}/seeds"] = b"org,seed)/%d\n" % (node if control else 0)
    for name, text in objects.items():
        minio.put(name, text)
    whole = b"".join(objects.values())
    status, _, said = c.attempt("submit", "t", "--local", "s3://crawl/in/{node}/*")
    out = c.attempt("cat", "t")[1]
    counts = len(out.splitlines()), len(whole.splitlines())
    return out != sorted_text(whole), f"exit {status}, {counts[0]} keys of {counts[1]}: {said[:260]!r}"
