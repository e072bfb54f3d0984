"""No fault, one job at a time. A table of 1,000-byte random keys gets a `merge -u` of keys that it has
already. The control merges as many new keys of the same kind."""

import base64
import json
import random

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster

KEYS = 40_000


def show(control):
    rng = random.Random(1)
    old, new = ([base64.b64encode(rng.randbytes(750)) + b"\n" for _ in range(KEYS)] for _ in range(2))
    added = new if control else old
    cluster = LocalCluster(4, "1G", inputs=[ROOT], timeout=240)
    for name, lines in [("old", old), ("added", added)]:
        with open(f"{ROOT}/{name}", "wb") as out:
            out.writelines(lines)
    cluster.must("submit", "t", "--shared", ROOT + "/old", "--mirror", "before-commit")
    # The same keys sort well within the bound in one job.
    cluster.must("submit", "both", "-u", "--shared", ROOT + "/old", "--shared", ROOT + "/added")
    errors = []
    for _ in range(2):
        done = cluster.run(
            "merge",
            "t",
            "-u",
            "--shared",
            ROOT + "/added",
            "--patience",
            "15s",
            "--report",
            "report",
            check=False,
        )
        report = json.load(open(ROOT + "/report"))
        if done.returncode == 0:
            break
        errors.append(report.get("error", done.stderr.decode()))
    if errors:
        return True, f"{len(errors)} of 2 tries of the merge failed, crashed={report['crashed']}: {errors[0]}"
    if cluster.must("cat", "t") != b"".join(sorted(set(old + added))):
        return True, "the merge committed the wrong keys"
    if report["bytes"]["sort"] > report["sort_bound"]:
        return True, "the merge passed the byte bound"
    return False, f"the merge committed in {report['seconds']} s, within the bound"
