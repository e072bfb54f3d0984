"""All nodes see one folder. A `--local` job waits for a node that is down, and once the others have listed,
every file is replaced by a copy, as `rsync` does. The node returns. In the control, the files stay.

Files that several nodes see must be read once, or the job must fail: no key may be duplicated."""

from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    for number in range(3):
        write(data / f"keys{number}", [url_text(str(number), 1000)])
    c = LocalCluster(4, inputs=[data])
    late = "n3" if c.leader() != "n3" else "n2"
    c.kill(late)
    until(lambda: not c.is_up(late), "the node to be missed")
    job = c.detach("submit", "t", "--local", data / "*")
    until(lambda: c.json("job", "status", job, "--json")["done"] == 3, "three lists")
    for path in [] if control else list(data.iterdir()):
        Path(write(data / ".new", [path.read_bytes()])).rename(path)
    c.start_all()
    status, _ = c.follow(job, 60)
    if status.get("state") != "committed":
        return True, f"not committed: {status.get('error')}"
    keys = c.keys("t")
    return len(keys) != 3000, f"committed {len(keys)} keys from 3000 lines"
