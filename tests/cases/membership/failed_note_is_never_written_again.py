"""For one commit, n0 cannot write its note of the last write beside its cluster file. In the control it can.

Once it can again, it must, since only that note shows a snapshot of its data disk to `cluster recover`."""

from pathlib import Path

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    note = Path(c.etc(0), "cluster.json.sequence-0")
    if not control:
        note.mkdir()
    c.start(0, 1, 2)
    c.ready()
    c.must("submit", "t", stdin=b"a\n")
    if not control:
        assert "sequence_not_noted" in c.log(0)
        note.rmdir()
    c.must("submit", "u", stdin=b"a\n")
    is_noted = bool(wait(note.is_file, 20))
    return not is_noted, f"the note is written: {is_noted}"
