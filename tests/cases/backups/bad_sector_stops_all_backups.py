"""One small file of the last backup, its list of spans, gives I/O errors, as on a bad sector. The table is
sound, so a later backup must write its keys anew, at least with --from-scratch. In the control the file that
gives the errors has keys."""

import glob
import os
import shutil

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell
from cases.rig.disks import mount_ext4, shut_down_filesystem


def show(control):
    c, place = cluster_with_vault(), VAULT + "/t"
    c.must("submit", "t", stdin=b"a\nb\n")
    c.must("backup", "t", place)
    files = [path for path in glob.glob(place + "/*/*") if ("/" + "0" * 16 in path) != control]
    victim = max(files, key=os.path.getsize)
    mount_ext4("sector", 16)
    shell(f"mount --bind {shutil.copy(victim, 'sector/file')} {victim}")
    shut_down_filesystem("sector")

    c.must("merge", "t", stdin=b"c\n")
    tries = [
        c.attempt("backup", "t", place, *options, show=True)[::2]
        for options in (["--verify"], ["--from-scratch"], ["--from-scratch", "--keep", 1])
    ]
    status = c.attempt("restore", "r", place, show=True)[0]
    return status != 0 or c.keys("r") != [b"a", b"b", b"c"], f"backups: {tries}; restore exits {status}"
