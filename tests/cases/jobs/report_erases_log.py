"""`--report /dev/stdout` with the output appended to a log. The log's earlier lines must stay.
In the control, the report has a file of its own."""

import os
import subprocess
from pathlib import Path

from cases.rig.local import LocalCluster
from cluster_fixture import BINARY


def show(control):
    c = LocalCluster(3)
    Path("keys").write_text("a\n")
    Path("night.log").write_text("an old line\n" * 1000)
    report = "report.json" if control else "/dev/stdout"
    script = f"{BINARY} submit t keys --report {report} >> night.log"
    subprocess.run(script, shell=True, env=os.environ | c.env)
    left = Path("night.log").read_text().count("an old line")
    return left != 1000, f"{left} of the log's 1000 lines are left"
