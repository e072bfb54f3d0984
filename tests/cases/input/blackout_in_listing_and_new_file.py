"""The power fails as soon as a `--shared` job begins to list its files, and one more file arrives before
the nodes are back. The job must commit each old key once, with or without that file. The control kills the
nodes too, but their disks keep what was written."""

import os
from pathlib import Path

from cases.catalogue._power import PoweredCluster
from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text, write
from cases.rig.watch import IN_OPEN, Watch

LATER = b"http://later.example/\n"


def show(control):
    texts = [url_text(f"site{number}", 50_000) for number in range(8)]
    for number, text in enumerate(texts):
        write(f"in/{number}.txt", [text])
    c = PoweredCluster(4)
    # A thousand more links to a file make the walk slow, and add no key.
    for number in range(1000):
        os.link("in/0.txt", f"in/0-{number}.txt")
    opened = Watch("in", IN_OPEN)
    client = c.spawn_for_text("submit", "t", "--shared", f"{ROOT}/in/*.txt")
    opened.wait()
    c.power_off(gently=control)
    Path("in/later.txt").write_bytes(LATER)
    c.power_on()
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, f"submit exits {client.returncode}: {said[-500:]}"
    table, old = c.must("cat", "t"), b"".join(texts)
    seen = f"{len(table.splitlines())} keys, {'with' if LATER in table else 'without'} the new one"
    return table not in (sorted_text(old), sorted_text(old + LATER)), seen
