"""A batch is moved on twice, from one stage's folder to the next, on the node's own disk, while a job with
the pattern `in/*/batch/*` lists them. The job must commit it, or fail. In the control the pattern is
`in/*/*/*`, which matches the same files."""

import ctypes
import os

from cases.input.file_dodges_every_walk import IN_OPEN, opened_folders
from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster

FILES = 20_000


def show(control):
    for name in "abcde":
        os.makedirs(f"inputs/in/{name}")
    # As a node meets them. The large ones leave time for a move.
    last, large, middle, other_large, first = (f"inputs/in/{name}/batch" for name in os.listdir("inputs/in"))
    for folder in (large, other_large):
        os.mkdir(folder)
        for number in range(FILES):
            open(f"{folder}/{number}", "w").close()
    os.mkdir(first)
    with open(f"{first}/keys", "w") as file:
        file.write("moved-key\n")
    c = LocalCluster(3)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    watches = [libc.inotify_add_watch(events, folder.encode(), IN_OPEN) for folder in (other_large, large)]
    moves = list(zip(watches, (first, middle), (middle, last)))
    pattern = f"{ROOT}/inputs/in/*/{'*' if control else 'batch'}/*"
    client = c.spawn_for_text("submit", "t", "--local", pattern, "--nodes", "n0")
    while client.poll() is None:
        for watch in opened_folders(events):
            if moves and watch == moves[0][0]:
                os.rename(*moves.pop(0)[1:])
    said = client.communicate()[0]
    if client.returncode != 0:
        return "batch" not in said, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"moved-key"], f"exit 0 with the keys {keys}"
