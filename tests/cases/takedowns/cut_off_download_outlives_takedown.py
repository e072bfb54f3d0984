"""A slow `cat` has begun. Its host and one machine that holds its keys are then cut off from the others. The
last key is taken down, and two seconds later the reader reads on. The cut heals ten seconds after that. In
the control, the takedown hides none of its keys.

It must not give that key, and the cut may cost it only time."""

import itertools
import subprocess
import threading
import time

from cases.rig.basics import need_luck
from cases.rig.inputs import sorted_text, url_text
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    keys = sorted_text(url_text("page", 600_000) + b"zz secret\n").splitlines(True)
    c.put("t", keys, "--mirror", "before-commit")
    leader, parts = c.leader_number(), c.json("ls", "t", "--json")["parts"]
    name = min(set(parts[-1]["nodes"]) - {f"n{leader}"})
    count = sum(part["keys"] for part in itertools.takewhile(lambda one: name in one["nodes"], parts[::-1]))
    holder, text = int(name[1:]), b"".join(keys[-count:])
    need_luck(len(text) > 600_000, f"that machine holds only the last {len(text)} bytes")
    c.must("view", "create", "v", "t")  # a view is not read far ahead
    words = "cat", "v", "--from", keys[-count].decode().strip()
    reader = subprocess.Popen(c.argv(*words), stdout=subprocess.PIPE)
    assert reader.stdout and (first := reader.stdout.read(1))
    for machine in set(range(c.size)) - {holder}:
        c.rule(machine, f"ip saddr {{ 10.55.0.1, {c.host(holder)} }} drop")
    add = c.argv("takedown", "add", "t", "--prefix", "zz other" if control else "zz secret")
    subprocess.run(["ip", "netns", "exec", f"m{leader}", *add], check=True, timeout=60)
    time.sleep(2)
    (healing := threading.Timer(10, c.heal)).start()
    got = first + reader.stdout.read()
    healing.join()
    seen = b"secret" in got, reader.wait() == 0
    assert text.startswith(got)
    return seen != (control, control), f"(gave the key, ended well): {seen}"
