"""A `merge` of a shared file has a long `--remove` list, some of whose keys are in that file. One follower's
machine dies when some ranges are done. The merge must commit, since the input is shared and has not changed.
In the control nothing dies. With `short` the list has under 1,000 keys.
With `pause` the follower is only paused, for 8 s."""

import re
import signal
import threading

from cases.rig.basics import say, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control, short=False, pause=False):
    c = MachineCluster(4)
    old, new = url_keys("20M", 1), [key + b"?new" for key in url_keys("8M", 2)]
    listed = set((old + new)[:: 500 if short else 200])
    c.must("submit", "t", "--shared", c.write("old", old), "--mirror", "before-commit")
    victim = (c.leader_number() + 1) % 4

    c.slow_links("1mbit")
    words = "--shared", c.write("new", new), "--remove", c.write("list", listed), "--patience", "60s"
    job = c.detach("merge", "t", *words)

    def ranges_done():
        return len(re.findall('"event":"range_updated"', "".join(map(c.log, range(4)))))

    until(lambda: ranges_done() >= 6, "some ranges", 100)
    say(len(listed), "listed keys;", c.must("job", "status", job).decode())
    if pause and not control:
        c.signal(victim, signal.SIGSTOP)
        threading.Timer(8, c.signal, (victim, signal.SIGCONT)).start()
    elif not control:
        c.kill(victim)
    c.slow_links("1gbit")
    status, _, said = c.attempt("job", "wait", job)
    is_right = c.keys("t") == sorted(key for key in old + new if key not in listed)
    return status != 0 or not is_right, f"job wait exits {status}: {said[:200]}"
