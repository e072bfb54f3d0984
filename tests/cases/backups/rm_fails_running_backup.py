"""A table is removed by mistake while it is being backed up. The backup holds its version as any reader does,
so it must end well, and give the keys back. In the control the table is removed just after the backup."""

import glob
import signal

from cluster_fixture import freeze_when

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import need_luck
from cases.rig.inputs import url_lines


def show(control):
    c, place = cluster_with_vault(), VAULT + "/t"
    lines = sorted(url_lines("a", 600_000))
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"".join(lines))
    backup = c.spawn_for_text("backup", "t", place)
    freeze_when([backup.pid], lambda: glob.glob(place + "/*/*.done"), "the first piece")
    need_luck(not glob.glob(place + "/index-*"), "the backup had ended")
    if not control:
        c.must("rm", "t")
    backup.send_signal(signal.SIGCONT)
    said = backup.communicate(timeout=60)[0].strip()
    if control:
        c.must("rm", "t")
    status, _, told = c.attempt("restore", "t", place)
    is_lost = status != 0 or c.must("cat", "t") != b"".join(lines)
    return is_lost, f"backup exits {backup.returncode}: {said}; restore exits {status}: {told[:200]}"
