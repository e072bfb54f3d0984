"""A merge with a request id is uploading when its table is rolled back. The upload ends well, and the job
fails, as it should. A retry with the same id must give that verdict and start nothing. In the control, the
rollback comes just after the upload, while the job is queued."""

import subprocess

from cases.rig.basics import until
from cases.rig.local import LocalCluster

MERGE = ("merge", "t", "--request-id", "night-7")
LINES = b"".join(b"new-%06d\n" % number for number in range(200000))


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    c.must("submit", "t", stdin=b"a\nb\n")

    def states():
        return [job["state"] for job in c.json("job", "list", "--json")["jobs"]][2:]

    def begin(*words):
        count = len(states())
        client = c.spawn(*words, stdin=subprocess.PIPE)
        client.stdin.write(LINES)
        client.stdin.flush()
        until(lambda: len(states()) > count, "the upload to begin")
        return client

    ahead = begin("merge", "t")  # it only keeps the next one queued
    first = begin(*MERGE)
    if control:
        first.stdin.close()
        until(lambda: states()[1] == "queued", "the upload to end")
    c.must("rollback", "t")
    for client in (ahead, first):
        client.stdin.close()
        client.wait(60)
    verdict = first.stderr.read().decode().strip()
    assert first.returncode == 1 and "rolled back" in verdict, verdict

    status, _, said = c.attempt(*MERGE, stdin=LINES)
    return status == 0 or len(states()) > 2, (
        f"first: {verdict!r}; the retry exits {status}: {said[:130]!r}; the table has {len(c.keys('t'))} keys"
    )
