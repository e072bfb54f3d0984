"""Each node has 500 files of its own, and n0 and n1 a link to one common file, which is made anew for each
of four jobs. In the control, each has 5."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    for node in range(4):
        for number in range(5 if control else 500):
            write(data / f"n{node}" / f"f{number}", [b"own %d %d\n" % (node, number)])
    c = LocalCluster(4, memory="256M", inputs=[data])
    for node in range(2):
        (data / f"n{node}" / "seeds").symlink_to("../seeds")
    doubled = refused = 0
    for night in range(4):
        (data / "seeds").write_bytes(b"seed\n")
        status, _, _ = c.attempt("submit", f"t{night}", "--local", f"{data}/{{node}}/*")
        refused += status != 0
        doubled += status == 0 and c.keys(f"t{night}").count(b"seed") > 1
    return doubled > 0, f"of 4 jobs, {doubled} committed the common file twice, and {refused} were refused"
