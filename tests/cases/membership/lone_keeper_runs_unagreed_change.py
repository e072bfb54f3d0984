"""Three keepers of four die during a `cluster sync` of an edit: after granting its claim, and before they are
sent the change. Only n0 has accepted it, so n0 must not run it. n0 then stops, the three agree on another
edit, and n0 returns: all must serve under that one. In the control, the three die before the command."""

import json
import subprocess
import time

from cases.rig.basics import ROOT, need_program, wait
from cases.rig.hosts import HostCluster


def die_after_claim(c, machines, control=False):
    """Sends an edit of `threads` to 7."""
    need_program("strace")
    c.must("cluster", "sync")
    c.file.write_text(json.dumps(c.config() | {"threads": 7}))
    if control:
        c.stop(*machines, kill=True)
    slowly = ["strace", "-f", "-o", ROOT + "/trace", "-e", "inject=connect:delay_enter=300000"]
    command = subprocess.Popen([*slowly, "-e", "trace=connect", *c.argv("cluster", "sync")])
    if not control:
        claims = [c.file_of(machine).parent / "secrets" / "claim" for machine in range(4)]
        assert wait(lambda: all(claim.exists() for claim in claims), 60, 0.005), "no claim was granted"
        time.sleep(0.2)
        c.stop(*machines, kill=True)
    assert command.wait(90) == 1, "the change was agreed"


def show(control):
    c = HostCluster(4)
    die_after_claim(c, [1, 2, 3], control)
    if c.config(c.etc(0)).get("threads") == 7:
        return True, "the command failed, and n0 runs a change that no other keeper has accepted"
    c.stop(0)
    c.start(1, 2, 3)
    c.ready()
    c.file.write_text(json.dumps(c.config() | {"threads": 5}))
    c.must("cluster", "sync")
    c.start(0)
    c.ready()
    seen = [(c.ask(n, "/v1/tables")[0], c.config(c.etc(n)).get("threads")) for n in range(4)]
    return seen != [(200, 5)] * 4, f"the nodes' answers and threads are {seen}"
