"""Three machines of two nodes have their own copies of the `--shared` input, `data/DAY/*.txt`. Files keep
arriving as docs/input.md advises, under names that the pattern skips: in the day's folder, and in the one
around it. No listed file changes, nothing is renamed, and there is no fault, so the job must commit.
In the control, they arrive only in the day's folder."""

import itertools
import threading
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.inputs import digest_of, url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "in/data")
    paths = [write(data / f"mon/{shard}.txt", [url_text(f"s{shard}", 10000)]) for shard in range(48)]
    c = LocalCluster(6, inputs=[data], options=["--machines", 3])
    copies = {machine: Path(ROOT, "copy-" + machine) for machine in ("m1", "m2")}
    for machine, copy in copies.items():
        shell(f"cp -a {data} {copy}")
        for name in [node["name"] for node in c.config()["nodes"] if node["machine"] == machine]:
            c.restart_gently(name, [(copy, data)])
    folders = [place / "mon" for place in (data, *copies.values())]
    folders += [] if control else [folder.parent for folder in folders]
    done = threading.Event()

    def deliver():
        for number in itertools.count():
            for folder in folders:
                write(folder / f".part{number}", [b"late\n"])
            if done.wait(0.005):
                return

    threading.Thread(target=deliver, daemon=True).start()
    tries = [c.attempt("submit", f"t{n}", "--shared", f"{data}/*/*.txt") for n in range(3)]
    done.set()
    failed = [said for status, _, said in tries if status != 0]
    if failed:
        return True, f"{len(failed)} of 3 jobs failed: {failed[0][-250:]}"
    return c.digest("t2") != digest_of(*paths), "all jobs committed"
