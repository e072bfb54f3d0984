"""800 readers start while the table's files keep changing: 30 empty nodes were taken back, and copies move
to them. The leader has 1/7 of a core. In the control, the same readers and the same slow leader, but the
30 stay drained."""

import json
import os
import subprocess
import time

from cases.rig.basics import ROOT, need_cores, say
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster

READERS, RIVALS = 800, 6


def pin(pid, cores):
    for task in os.listdir(f"/proc/{pid}/task"):
        try:
            os.sched_setaffinity(int(task), cores)
        except ProcessLookupError:
            pass


def set_drained(c, drained):
    with open(c.env["PREFIXSORT_CLUSTER"], "r+") as file:
        cluster = json.load(file)
        cluster["revision"] += 1
        for node in cluster["nodes"][168:198]:
            node["drained"] = drained
        file.seek(0)
        file.write(json.dumps(cluster))
        file.truncate()
    c.must("cluster", "sync")


def show(control):
    need_cores(4)
    c = LocalCluster(200, memory="320M", threads=1, inputs=[ROOT], timeout=280)
    cores = sorted(os.sched_getaffinity(0))
    status = c.status()
    origin = "n1" if status["leader"] != "n1" else "n2"
    night = ("submit", "t", "--local", ROOT + "/in/*", "--nodes", origin)
    c.must("gen", "urls", "--bytes", "3G", "--shards", 8, "-o", "in")
    report = c.job(*night)[1]
    c.must("job", "wait", report["job"], "--mirrored")
    say("night 1:", report["ranges"], "ranges")
    for seed in (2, 3):
        url_file(f"in/night{seed}", "60M", seed)
        report = c.job(*night)[1]
        say("night", seed, report["state"])
    set_drained(c, True)
    for _ in range(60):
        time.sleep(1)
        status = c.status()
        if not any(node["stored_bytes"] for node in status["nodes"][168:198]):
            break
    time.sleep(3)
    leader = c.pids()[status["leader"]]
    for process in status["nodes"] + status["etcd"]:
        pin(process["pid"], cores[1:])
    pin(leader, cores[:1])
    os.sched_setaffinity(0, cores[1:])
    release = c.behind_gate([("cat", "t", "--part", k * report["parts"] // READERS) for k in range(READERS)])
    rivals = [
        subprocess.Popen(
            ["timeout", "120", "taskset", "-c", str(cores[0]), "sh", "-c", "while :; do :; done"],
            start_new_session=True,
        )
        for _ in range(RIVALS)
    ]
    try:
        if not control:
            set_drained(c, False)
        time.sleep(6)
        say("readers start; the leader is", leader)
        failed, took = release()
    finally:
        for rival in rivals:
            rival.terminate()
    same = c.status()["leader"] == status["leader"]
    return bool(failed), (
        f"{len(failed)} of {READERS} reads of {report['ranges']} "
        f"ranges failed in {took:.0f} s, same leader: {same} " + (failed[0].strip()[-130:] if failed else "")
    )
