"""No fault. While a rewritten night of one table exchanges fingerprints, another table gets a merge with a
--remove list. The control is the same merge without the list."""

import random
import subprocess
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

NODES, KEYS, ROUNDS = 4, 30_000_000, 4
STILL_SECONDS = 60
PATIENCE = ["--patience", "15s"]


def write_night(cluster, night):
    for node in range(NODES):
        with open(write(f"in/n{node}/keys", []), "wb") as out:
            subprocess.run(
                f"seq {10**9 + node} {NODES} {10**9 + KEYS} | sed {7 + night}~997d",
                shell=True,
                check=True,
                stdout=out,
            )


def cpu_of_all(cluster):
    return sum(map(cluster.cpu_seconds, range(NODES)))


def start(cluster, *args):
    return cluster.detach(*args, *PATIENCE)


def is_open(cluster, job):
    return cluster.json("job", "status", job, "--json")["state"] in ("queued", "running")


def progress(cluster, job):
    status = cluster.json("job", "status", job, "--json")
    return status["state"], status.get("phase"), status.get("progress")


def stands_still(cluster, jobs):
    """Waits until all have ended, or none has moved for a long time. Returns the CPU time of that time."""
    last, since, cpu = None, time.time(), 0
    while any(is_open(cluster, job) for job in jobs):
        if (now := [progress(cluster, job) for job in jobs]) != last:
            last, since, cpu = now, time.time(), cpu_of_all(cluster)
        if time.time() - since > STILL_SECONDS:
            return cpu_of_all(cluster) - cpu
        time.sleep(0.5)
    return None


def show(control):
    rng = random.Random(1)
    cluster = LocalCluster(NODES, "128M", inputs=[ROOT], timeout=240)
    old = [b"http://old.example/%012d\n" % rng.randrange(10**12) for _ in range(200_000)]
    new = [b"http://new.example/%012d\n" % rng.randrange(10**12) for _ in range(200_000)]
    for name, lines in [("old", old), ("new", new), ("gone", old[:40_000]), ("tiny", old[:50_000])]:
        with open(f"{ROOT}/{name}", "wb") as out:
            out.writelines(lines)
    night = ["submit", "big", "-u", "--local", ROOT + "/in/{node}/keys"]
    write_night(cluster, 0)
    cluster.must(*night, "--mirror", "before-commit")
    for number in range(1, ROUNDS + 1):
        cluster.must("submit", f"small{number}", "old", "--mirror", "before-commit")
        write_night(cluster, number)
        first = start(cluster, *night)
        while is_open(cluster, first) and progress(cluster, first)[1] != "exchanging":
            time.sleep(0.05)
        second = start(
            cluster,
            "merge",
            f"small{number}",
            "--shared",
            ROOT + "/new",
            *([] if control else ["--remove", "gone"]),
        )
        if (cpu := stands_still(cluster, [first, second])) is not None:
            third = start(cluster, "submit", "third", "--shared", ROOT + "/tiny")
            time.sleep(20)
            print(cluster.must("job", "list").decode())
            third_waits = is_open(cluster, third)
            cluster.run("job", "cancel", second, check=False)
            time.sleep(20)
            print("20 s after the merge was cancelled:\n" + cluster.must("job", "list").decode())
            return True, (
                f"round {number}: both jobs stood still for {STILL_SECONDS} s with --patience 15s "
                f"and every node up, using {cpu:.1f} s of CPU; a third, "
                f"tiny job {'hung too' if third_waits else 'ended'}"
            )
        for job in (first, second):
            if (done := cluster.run("job", "wait", job, check=False)).returncode != 0:
                return True, f"round {number}: a job failed with no fault: {done.stderr.decode().strip()}"
    return False, f"both jobs committed in each of {ROUNDS} rounds"
