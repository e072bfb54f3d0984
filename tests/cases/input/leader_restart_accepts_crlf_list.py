"""The nightly command has a `--remove` list with CRLF line ends, whose keys first come in tonight's file.
Tonight's ranges are done, and wait on slow links for their second copies, when the leader's node is killed
and started again. The job must fail and name the CRs, as it does in the control, where nothing is killed.

With `lf` the list is sound and all of its keys are in the input, so the report must not call them unmatched.
With `everyone` all nodes are killed and started again."""

import re

from cases.rig.basics import ROOT, need_luck, say, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control, lf=False, everyone=False):
    c = MachineCluster(4)
    new = [key + b"?new" for key in url_keys("40K", 2)]
    listed = set(new[::4])
    remove = c.write("list", [key + (b"" if lf else b"\r") for key in listed])
    nightly = "submit", "t", "--shared", ROOT + "/in/night-*", "--remove", remove
    c.write("night-1", url_keys("40M", 1))
    ranges = c.commit(*nightly, "--mirror", "never")["ranges"]
    c.write("night-2", new)

    def ranges_done():
        """A range is ordered anew, not updated, if the leader has found its only holder too slow."""
        tonight = "".join(c.log(machine)[start:] for machine, start in enumerate(logged))
        return set(re.findall(r"range (\d+): (?:changes fetched|ordered) in", tonight))

    def state():
        return c.json("job", "status", job, "--json")["state"]

    def has_ended():
        return any(f'"job_ended","message":"{job}' in c.log(machine) for machine in range(4))

    # Links this slow may cost the leader its office, and its successor may rightly fail the job before the
    # ranges are done. Then the set-up begins again.
    for _ in range(3):
        leader = c.leader_number()
        logged = [len(c.log(machine)) for machine in range(4)]
        c.slow_links("1mbit")
        job = c.detach(*nightly)
        until(lambda: len(ranges_done()) >= ranges or has_ended(), "all ranges", 100)
        if lf or not has_ended() or state() != "failed":
            break
        c.slow_links("1gbit")
        assert "CR" in (said := c.attempt("job", "wait", job)[2]), said
    if (now := state()) != "running" and not lf:
        assert now == "failed" and "CR" in c.attempt("job", "wait", job)[2], f"the job is {now}"
    need_luck(now == "running", "the job had already ended")
    if not control:
        c.kill(*(range(4) if everyone else [leader]))
        c.start(*range(4))
    c.slow_links("1gbit")
    status, _, said = c.attempt("job", "wait", job)
    say(said)
    stay = len(listed & set(c.keys("t")))
    counts = c.report(job)["listed"]
    saw = f"job wait exits {status}; {stay} of {len(listed)} listed keys are in the table; listed: {counts}"
    return (counts["unmatched"] > 0 if lf else status == 0), saw
