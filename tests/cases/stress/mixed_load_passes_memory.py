"""Five clients run nights, uploads, exports and reads for 100 s on four nodes of 64 MiB, while one machine
comes and goes. In the control, it stays."""

import contextlib
import http.client
import itertools
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster_fixture import run
from sorted_keys import as_lines

from cases.rig.basics import ROOT
from cases.rig.machines import MachineCluster
from cases.rig.processes import peak_mib

KINDS = "urls", "cdx", "binary"


def show(control):
    c = MachineCluster(4, memory="64M", options=["--output-root", ROOT])
    keys = {kind: run("gen", kind, "--bytes", "20M").stdout.split(b"\n")[:-1] for kind in KINDS}
    for kind in KINDS:
        c.must("submit", kind, "--shared", c.write(kind, keys[kind]), "--part-size", "200K")

    def night(kind, turn):
        return [key for at, key in enumerate(keys[kind]) if at % 100 != turn % 100]

    def job(kind, turn):
        words = ["--part-size", "200K", *["--from-scratch"] * (turn % 4 == 0)]
        c.must("submit", kind, "--shared", c.write(kind, night(kind, turn)), *words)

    def upload(turn):
        body = as_lines(night("binary", turn))
        answer = json.loads(c.request(turn % c.size, "PUT", "/v1/tables/binary?part_size=200K", body)[1])
        if "job" in answer:
            c.must("job", "wait", answer["job"])

    def export(turn):
        c.must("export", KINDS[turn % 3], ROOT + "/out", "--shared", "--format", ("gzip", "zstd")[turn % 2])
        shutil.rmtree(ROOT + "/out")

    def read(turn):
        c.request(turn % c.size, "GET", f"/v1/tables/{KINDS[turn % 3]}/keys")

    def repeat(work):
        """Returns how often it worked. It may fail while a node is away."""
        done = 0
        for turn in itertools.count(1):
            if time.time() > end:
                return done
            with contextlib.suppress(OSError, AssertionError, ValueError, http.client.HTTPException):
                work(turn)
                done += 1
                continue
            time.sleep(0.2)

    end = time.time() + 100
    with ThreadPoolExecutor(5) as pool:
        turns = pool.map(repeat, [partial(job, "urls"), partial(job, "cdx"), upload, export, read])
        while time.time() < end - 20 and not control:
            time.sleep(8)
            c.kill(3)
            time.sleep(12)
            c.start(3)
    peaks = [round(peak_mib(c.processes[machine].pid), 1) for machine in range(c.size)]
    return max(peaks) > 64 or not all(peaks), f"the nodes peaked at {peaks} MiB, after {list(turns)} turns"
