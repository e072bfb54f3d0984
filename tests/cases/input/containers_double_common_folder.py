"""Each node has a folder of its own mounted at one path, as in containers, with 3,000 files. Two also have
one more folder mounted there, whose file is made anew for each of four jobs. In the control, each has 5."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data, common = Path(ROOT, "data"), Path(ROOT, "common")
    for folder in (data / "own", data / "more", common):
        folder.mkdir(parents=True)
    c = LocalCluster(3, memory="256M", inputs=[data])
    for node in range(3):
        for number in range(5 if control else 3000):
            write(f"{ROOT}/own{node}/f{number}", [b"own %d %d\n" % (node, number)])
        c.restart_gently(f"n{node}", [(f"{ROOT}/own{node}", data / "own"), *[(common, data / "more")][:node]])
    doubled = 0
    for night in range(4):
        (common / "seeds").write_bytes(b"seed\n")
        status, _, _ = c.attempt("submit", f"t{night}", "--local", data / "*/*")
        doubled += status == 0 and c.keys(f"t{night}").count(b"seed") > 1
    return doubled > 0, f"of 4 jobs, {doubled} committed the common file twice"
