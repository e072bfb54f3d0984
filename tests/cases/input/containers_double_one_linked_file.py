"""Each node has a folder of its own mounted at one path, as in containers, with 3,000 files. Two have a hard
link to one more, which is made anew for each of four jobs. In the control, each has 5."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control, link=Path.hardlink_to):
    (data := Path(ROOT, "data")).mkdir()
    c = LocalCluster(3, memory="256M", inputs=[ROOT])
    for node in range(3):
        for number in range(5 if control else 3000):
            write(f"{ROOT}/own{node}/f{number}", [b"own %d %d\n" % (node, number)])
        c.restart_gently(f"n{node}", [(f"{ROOT}/own{node}", data)])
    (seeds := Path(ROOT, "own0/seeds")).touch()
    link(Path(ROOT, "own1/seeds"), seeds)
    doubled = 0
    for night in range(4):
        seeds.write_bytes(b"seed\n")
        status, _, _ = c.attempt("submit", f"t{night}", "--local", data / "*")
        doubled += status == 0 and c.keys(f"t{night}").count(b"seed") > 1
    return doubled > 0, f"of 4 jobs, {doubled} committed the common file twice"
