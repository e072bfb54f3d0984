"""One disk of four is full, and the others have room. One host's many new keys are merged into a table that
is spread, along with a few others. They fall into a range that the full node holds.

With one machine at fault, jobs on shared or loaded input succeed: the work of a full disk goes elsewhere.
Up to four such merges are tried. In the control, no disk is full.
"""

import time

from sorted_keys import as_lines

from cases.rig.basics import say, shell
from cases.rig.disks import fill_up
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="1G", own_disks=True)
    old = url_keys("40M", 1)
    path = c.write("old", old)
    tables = ["a", "b", "c", "d"]
    for table in tables:
        c.must("submit", table, "--shared", path, "--mirror", "never")
    victim = 3 if c.leader_number() != 3 else 2
    c.slow_links("30mbit")
    shell(f"tc -n m{victim} qdisc replace dev eth0 root tbf rate 8mbit burst 16k limit 100k")
    if not control:
        shell(f"fallocate -l 400M {c.disk(victim)[0]}/filler")
        fill_up(c.disk(victim)[0])
    for table in tables:
        part = max(at for at, nodes in enumerate(c.holders(table)) if nodes == [f"n{victim}"])
        host = c.must("cat", table, "--part", part).splitlines()[50]
        new = [host + b"/" + key[8:] for key in old[:20000]] + [key + b"?2" for key in old[::100]]
        began = time.time()
        status, _, said = c.attempt("merge", table, c.write("new", new))
        say(f"merge exits {status} after {time.time() - began:.1f} s")
        if status != 0:
            return True, f"with only n{victim}'s disk full: {said.splitlines()[-1]}"
    c.slow_links("1gbit")
    c.require_table(tables[-1], as_lines(sorted(old + new)))
    return False, "all merges committed"
