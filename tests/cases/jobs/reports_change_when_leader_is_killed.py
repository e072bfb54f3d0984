"""Jobs commit, fail and are replaced. At rest the leader is killed, and then the next one. Each report's
bytes must stay as they were. In the control, followers are killed."""

import time

from cases.rig.basics import until
from cases.rig.inputs import url_lines
from cases.rig.local import LocalCluster

COUNTS = ("bytes", "etcd_bytes", "unknown")


def show(control):
    c = LocalCluster(5)
    jobs = []
    nights = [(), ("--keep", 1), ("--keep", 1, "--from-scratch"), ("--mirror", "never")]
    for night, words in enumerate(nights):
        lines = b"".join(url_lines(f"night{night}", 20_000))
        jobs.append(c.must("submit", "t", "--detach", *words, stdin=lines).decode().strip())
        c.must("job", "wait", jobs[-1], *(() if "never" in words else ("--mirrored",)))
    jobs.append(c.must("submit", "t", "--detach", "--max-shrink", "1%", stdin=b"a\n").decode().strip())
    assert c.attempt("job", "wait", jobs[-1])[0] == 1

    def counts():
        return [{field: report[field] for field in COUNTS} for report in map(c.report, jobs)]

    def counts_at_rest():
        first = counts()
        time.sleep(4)
        return first == counts() and first

    before = until(counts_at_rest, "the cluster to rest", 90)
    for _ in range(2):
        victim = f"n{c.follower()}" if control else c.leader()
        c.restart(victim)
        until(lambda: set(c.states().values()) == {"up"}, "all nodes")
        for job, first, second in zip(jobs, before, counts()):
            if first != second:
                return True, f"after {victim} was killed, the report of {job} went from {first} to {second}"
    return False, "the reports stayed the same"
