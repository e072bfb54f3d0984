"""Each node has a folder on FUSE. A `--local` job has listed the files of three nodes, and waits for the
fourth. Meanwhile a crawler begins the next night's file on n0, and keeps writing. The input is not fixed
yet, so the job must commit every old key once, or fail and name that file. The control has no FUSE."""

import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def crawl(path):
    with open(path, "ab", buffering=0) as file:
        while True:
            file.write(b"next night\n")
            time.sleep(0.0002)


def show(control, must_commit=False):
    store = f"{ROOT}/data/store"
    for node in range(4):
        write(f"{store}/n{node}/old", [url_text(str(node), 1000)])
    folder = store if control else Mount(store, f"{ROOT}/data/view").place
    c = LocalCluster(4, inputs=[f"{ROOT}/data"])
    c.kill(late := "n3" if c.leader() != "n3" else "n2")
    until(lambda: not c.is_up(late), "the node to be down")
    job = c.detach("submit", "t", "--local", f"{folder}/{{node}}/*")
    until(lambda: c.json("job", "status", job, "--json")["done"] == 3, "the first lists")
    new = Path(store, "n0/new")
    if control and must_commit:
        new.touch()
    else:
        threading.Thread(target=crawl, args=[new], daemon=True).start()
    until(lambda: os.path.exists(new), "the new file")
    c.start_all()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        error = str(status.get("error"))
        return must_commit or "n0/new changed" not in error, f"{status.get('state')}: {error}"
    count = sum(key != b"next night" for key in c.keys("t"))
    return count != 4000, f"committed {count} old keys"
