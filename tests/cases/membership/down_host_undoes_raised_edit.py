"""While n3 is down, a script edits the cluster file, raises `revision`, and copies the file to the other
hosts. All four start, and the operator runs `cluster sync`. In the control, `revision` is left alone.

A node that was down fetches changes when it starts."""

import json

from cases.rig.basics import until
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "drain", "n3", "--undo")
    edited = c.config() | {"threads": 3}
    edited["revision"] += 0 if control else 1
    c.stop(3, 0, 1, 2)
    for file in [c.file, *map(c.file_of, range(3))]:
        file.write_text(json.dumps(edited, indent=2))
    c.start(0, 1, 2, 3)
    c.ready()
    c.attempt("cluster", "sync", show=True)

    def have_edit():
        return {c.config(c.etc(machine)).get("threads") == 3 for machine in range(4)}

    until(lambda: len(have_edit()) == 1, "the hosts to agree")
    return have_edit() != {True}, f"the hosts have the edit: {have_edit()}"
