"""Each node has a file of its own, and two also a link to one common file. One of those is down while the
leader is restarted during the job. In the control, the leader stays."""

from pathlib import Path

from cases.input.leader_change_fails_local_job_on_common_files import submit_with_one_down
from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    for node in range(5):
        write(data / f"n{node}" / "own", [url_text(str(node), 100)])
    write(data / "common", [url_text("common", 1000)])
    c = LocalCluster(5, memory="256M", inputs=[data])
    late = "n4" if c.leader() != "n4" else "n3"
    for name in ("n0", late):
        (data / name / "common").symlink_to("../common")
    status, said = submit_with_one_down(c, f"{data}/{{node}}/*", late, restart_leader=not control)
    if status != 0:
        return "would both read" not in said, said
    count = len(c.keys("t"))
    return count != 1500, f"committed {count} keys from files that have 1500"
