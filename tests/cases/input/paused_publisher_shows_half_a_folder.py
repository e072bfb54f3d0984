"""n0 is paused just before it renames an export into place, and another node finishes. The user deletes
the folder and exports again. n0 goes on while that is being written; in the control, before it begins.
strace only times the SIGSTOP."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cases.rig.basics import AT_END, ROOT, need_program
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster

PARTS = 100


def show(control):
    folder = Path(ROOT)
    need_program("strace")
    cluster = LocalCluster(4, memory="256M", outputs=[folder])
    text = url_text("a", 30000)
    cluster.must("submit", "t", stdin=text)
    target = folder / "out"
    export = ["export", "t", target, "--shared", "--parts", PARTS]
    cluster.must(*export)
    files = folder / ".out.prefixsort-drafts" / (target / ".prefixsort-export").read_text() / "files"
    shutil.rmtree(target)
    pid = cluster.pid("n0")  # which is asked first
    log = folder / "trace"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            log,
            "-p",
            str(pid),
            "-P",
            files / f"part-{PARTS - 1:05}.txt",
            "-e",
            "trace=%%stat",
            "-e",
            "inject=%%stat:signal=STOP",
        ],
        stderr=subprocess.DEVNULL,
    )
    AT_END.callback(tracer.kill)
    time.sleep(1)
    cluster.must(*export, timeout=40)
    if "SIGSTOP" not in log.read_text():
        raise RuntimeError("n0 was not paused")
    tracer.terminate()
    tracer.wait()
    shutil.rmtree(target)
    if control:
        os.kill(pid, signal.SIGCONT)
        time.sleep(5)
    running = cluster.spawn_for_text(*export)
    while running.poll() is None and not any(files.glob("part-*")):
        time.sleep(0.001)
    os.kill(pid, signal.SIGCONT)
    said = running.communicate(timeout=100)[0]
    parts = sorted(target.glob("part-*"))
    got = b"".join(part.read_bytes() for part in parts)
    if target.exists() and got != sorted_text(text):
        return (
            True,
            f"the target has {len(parts)} of {PARTS} files and {got.count(10)} of "
            f"30000 keys; the command gave {running.returncode}: {said.strip()[:150]}",
        )
    return False, "the folder is whole or absent"
