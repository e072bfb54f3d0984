"""All keepers accept a change. Only n0 is told that they have, and then stops, so that the others' disks are
as after a command that died at that moment. The next change, without n0, must keep the first, which
n0 may have acted on. In the control, all were told."""

import json
import shutil

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.must("cluster", "sync")
    other = c.client("other")
    files = [c.file_of(n).parent / name for n in (1, 2, 3) for name in ("cluster.json", "secrets/installed")]
    files += [f"{c.data}/n{n}/agreed/bundle" for n in (1, 2, 3)]
    untold = {file: shutil.copy(file, f"{ROOT}/untold{number}") for number, file in enumerate(files)}
    c.file.write_text(json.dumps(c.config() | {"threads": 7}))
    c.must("cluster", "sync")
    c.stop(*range(4))
    for file, copy in [] if control else untold.items():
        shutil.copy(copy, file)
    c.start(1, 2, 3)
    c.ready()
    c.must("cluster", "add", c.host(4), "--authority-key", c.admin + ".ca-key.pem", at=other)
    now = c.config(c.etc(1))
    return (now.get("threads"), len(now["nodes"])) != (7, 5), f"n1 has {now.get('threads')} threads"
