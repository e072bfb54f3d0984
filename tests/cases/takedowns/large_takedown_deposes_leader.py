"""On links of 10 Mbit/s, a takedown lists 75,000 keys, which is just under the limit. It may take its time,
but must succeed, as must requests for other tables. In the control, it lists 1,000."""

import time

from cluster_fixture import run

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5, memory="2G")
    keys = run("gen", "cdx", "--bytes", "40M").stdout.splitlines()
    c.must("submit", "index", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    c.must("submit", "other", "--mirror", "before-commit", stdin=b"key\n")
    c.slow_links("10mbit")
    listed = keys[: 1000 if control else 75000]
    adding = c.spawn_for_text("takedown", "add", "index", "--keys", c.write("list", listed))
    began = time.time()
    while adding.poll() is None or time.time() - began < 10:
        for words in (["cat", "other"], ["ls"]):
            status, _, said = c.attempt(*words)
            if status != 0:
                return True, f"{words[0]} gave {status}, after {time.time() - began:.0f} s: {said}"
        time.sleep(0.5)
    return adding.returncode != 0, f"the takedown exited {adding.returncode}: {adding.stdout.read()[-200:]}"
