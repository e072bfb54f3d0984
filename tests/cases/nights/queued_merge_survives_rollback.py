"""A table is rolled back, or removed, while a merge into it is queued. The merge must not commit."""

import subprocess

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    extra = c.write("extra", [b"merged"])
    wrong = []
    for table, undo in (("a", "rollback"), ("b", "rm")):
        c.must("submit", table, stdin=b"version one\n")
        c.must("submit", table, stdin=b"version two\n")
        # The job ahead is an upload from a pipe that stays open for now.
        ahead = c.spawn("submit", table, stdin=subprocess.PIPE)
        until(
            lambda: any(j["state"] == "loading" for j in c.json("job", "list", "--json")["jobs"]),
            what="the upload",
        )
        merge = c.detach("merge", table, "--shared", extra)
        if not control:
            c.must(undo, table)
        if undo == "rollback":
            c.must(
                "job",
                "cancel",
                next(j["job"] for j in c.json("job", "list", "--json")["jobs"] if j["state"] == "loading"),
            )
        ahead.communicate(b"made anew\n")
        status = c.attempt("job", "wait", merge)[0]
        now = c.attempt("cat", table)[1].decode().splitlines()
        print(
            undo, "left out" if control else "done", "- the merge exited with", status, "- the table is", now
        )
        if control and status != 0:
            raise RuntimeError("the merge failed")
        if not control and status == 0:
            wrong.append(f"`{undo}` (table: {now})")
    if wrong:
        return True, "a merge that had been accepted committed after " + " and after ".join(wrong)
    return False, "no merge committed across a rollback or rm"
