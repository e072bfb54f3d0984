"""All nodes see one folder. A `--local` job waits for a node that is down, and meanwhile the common file
gets one more line. The node returns. In the control, the file stays as it is.

A file that several nodes see must be read once, or the job must fail: no key may be duplicated."""

import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control, chmod=False):
    data = Path(ROOT, "data")
    data.mkdir()
    files = 5 if chmod else 1
    for number in range(files):
        (data / f"keys{number}").write_bytes(url_text(str(number), 1000))
    c = LocalCluster(4, inputs=[data])
    late = "n3" if c.leader() != "n3" else "n2"
    c.kill(late)
    job = c.detach("submit", "t", "--local", data / "*")
    c.follow(job, 8)
    for path in [] if control else data.iterdir():
        if chmod:
            path.chmod(0o640)
        else:
            with open(path, "ab") as file:
                file.write(b"one more\n")
    time.sleep(0.5)
    c.start_all()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return False, f"not committed: {status.get('error')}"
    keys = c.keys("t")
    return len(keys) > 1000 * files + 1, f"committed {len(keys)} keys from {1000 * files} lines"
