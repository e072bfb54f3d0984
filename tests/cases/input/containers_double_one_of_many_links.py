"""Each node has a folder of its own mounted at one path, as in containers, with 3,000 links into one store.
Two have a link to one more file there, which is made anew for each of four jobs. In the control, each
has 5."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    (data := Path(ROOT, "data")).mkdir()
    c = LocalCluster(3, memory="256M", inputs=[ROOT])
    for node in range(3):
        (own := Path(ROOT, f"own{node}")).mkdir()
        for number in range(5 if control else 3000):
            stored = write(f"{ROOT}/store/{node}-{number}", [b"own %d %d\n" % (node, number)])
            (own / f"f{number}").symlink_to(stored)
        if node < 2:
            (own / "seeds").symlink_to(f"{ROOT}/store/seeds")
        c.restart_gently(f"n{node}", [(own, data)])
    doubled = 0
    for night in range(4):
        write(f"{ROOT}/store/seeds", [b"seed\n"])
        status, _, _ = c.attempt("submit", f"t{night}", "--local", data / "*")
        doubled += status == 0 and c.keys(f"t{night}").count(b"seed") > 1
    return doubled > 0, f"of 4 jobs, {doubled} committed the common file twice"
