"""A client has stored its `--remove` list, and waits for the leader to accept its job on shared input. Then
all nodes stop, and are restored from a backup as docs/backup.md says. The client is still waiting when they
return. In the control they are only restarted.

A table is its input less what `--remove` drops, or else the job fails."""

import glob
import time

from cases.rig.basics import ROOT, say, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines, write

NODES = range(5)


def show(control, merge=False):
    c = HostCluster(5)
    c.put("index", first := url_lines("first", 1000), "--mirror", "before-commit")
    c.must("cluster", "drain", "n4")  # so that the list goes to others
    c.stop(*NODES)
    shell(f"tar -C {c.data} -cf backup.tar n0 n1 n2 n3 n4")
    c.start(*NODES)
    c.ready()

    keys = url_lines("k", 2000)
    listed = write(ROOT + "/list", keys[:500])
    c.pause(4)  # the leader then takes some seconds to accept the job
    words = "index", "--shared", write(ROOT + "/in/keys", keys), "--remove", listed
    before = set(glob.glob(c.data + "/n*/data/*/chunk-*"))
    client = c.spawn_for_text("merge" if merge else "submit", *words)
    until(lambda: len(set(glob.glob(c.data + "/n*/data/*/chunk-*")) - before) >= 2, "the list to be stored")
    time.sleep(0.5)
    c.kill(*NODES)
    if not control:
        shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf backup.tar")
    c.start(*NODES)

    say(client.communicate(timeout=80)[0])
    got = c.must("cat", "index")
    want = sorted_lines(first if client.returncode else keys[500:] + first * merge)
    shown = len(set(got.splitlines(True)) & set(keys[:500]))
    if not merge:
        c.must("submit", *words)
    still = len(set(c.must("cat", "index").splitlines(True)) & set(keys[:500]))
    return got != want, (
        f"the client exits {client.returncode}; the table has {shown} of the 500 listed keys, "
        f"and {still} after the next night"
    )
