"""A follower is paused as a table is removed, so the leader's orders to delete its files do not all end. The
job's report is read, and the leader is killed. The next leader's report must not count fewer bytes, unless
`unknown` names a node. In the control, no node is paused."""

from cases.rig.basics import until
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(5)
    job = c.detach("submit", "t", url_file("in", "10M"))
    c.must("job", "wait", job, "--mirrored")
    until(lambda: not any(c.files(f"n{node}", "run-*") for node in range(5)), "the runs to go")
    leader = c.leader()
    holders = [name for name in c.pids() if name != leader and c.files(name, "segment-*")]
    paused = [] if control else holders[-1:]
    c.pause(*paused)
    c.must("rm", "t")
    until(lambda: not any(c.files(name, "segment-*") for name in holders[:-1]), "the others' files to go")
    before = c.report(job)
    c.kill(leader)
    c.resume(*paused)
    c.leader(other_than=leader)
    after = c.report(job)
    shrinks = any(after["bytes"][name] < count for name, count in before["bytes"].items())
    return shrinks and not after["unknown"], f"the report went from {before['bytes']} to {after['bytes']}"
