"""A machine with uploaded input of a queued job is lost and drained, and then another is lost. If the
drain called that safe, the job must commit."""

import os
import time

from cases.rig.basics import say
from cases.rig.disks import Mount
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(8)
    want = digest_of(url_file("in", "20M"))
    os.makedirs("fast")
    os.makedirs("slow")
    url_file("fast/keys", "12M", 2)
    os.utime("fast/keys", (1, 1))  # a new file on a mount would be read twice
    Mount("fast", "slow", ["--read-rate=200k", "--ctime-from-mtime"])
    if control:  # the same input, stored as a dataset
        c.must("load", "d", "in")
    c.must("submit", "t", "--shared", os.path.abspath("slow/keys"), "--detach")  # a long job to queue behind
    job = (
        c.must("submit", "t", *(["--dataset", "d"] if control else ["in"]), "--detach", "--patience", "20s")
        .decode()
        .strip()
    )

    holders: dict[str, list[str]] = {}
    for node in c.config()["nodes"]:
        for path in c.files(node["name"], "chunk-*"):
            holders.setdefault(os.path.basename(path), []).append(node["name"])
    beside_etcd = {member["machine"].replace("m", "n") for member in c.config()["etcd"]}
    chunk, (first, second) = min(holders.items(), key=lambda item: len(beside_etcd & set(item[1])))
    say("destroying and draining", first)
    c.destroy_machine(first)
    status, _, err = c.attempt("cluster", "drain", first, timeout=150)
    say("drain exits", status, "|", " ".join(err.splitlines()[1:2]))
    if status != 0:
        return False, "the drain did not claim that all is safe"
    time.sleep(15)
    say(
        "copies of",
        chunk,
        "now:",
        [node["name"] for node in c.config()["nodes"] if c.files(node["name"], chunk)],
    )
    say("destroying", second)
    c.destroy_machine(second)
    status, _, err = c.attempt("job", "wait", job, timeout=200)
    assert status is not None, "the job did not end"
    if status == 0 and c.digest("t") == want:
        return False, "the queued job committed"
    return True, "the drain ended as safe, and one more lost machine cost the accepted upload: " + err[-200:]
