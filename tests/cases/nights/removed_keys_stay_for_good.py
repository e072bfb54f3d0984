"""A `merge --remove --keep 1` drops a twentieth of a table's keys. Once its files are over a week old,
those keys must leave the disks, and the others must stay. In the control it drops half."""

import os
import time

from cases.nights._removed import KEYS, cluster_after_removal, sheds_them, stored_files


def show(control):
    every = 2 if control else 20
    c, job = cluster_after_removal(every)
    c.down()
    for path in stored_files():
        os.utime(path, (time.time() - 8 * 86400,) * 2)
    c.up()
    is_shed = sheds_them(job, 90)
    assert c.keys("t") == sorted(set(KEYS) - set(KEYS[::every]))
    return not is_shed, f"the files that had the removed keys {'have gone' if is_shed else 'are still there'}"
