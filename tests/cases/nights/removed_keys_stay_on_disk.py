"""A `merge --remove --keep 1` drops a twentieth of a table's keys, which must then leave the disks. In the
control it drops half."""

from cases.nights._removed import cluster_after_removal, sheds_them


def show(control):
    _, job = cluster_after_removal(2 if control else 20)
    is_shed = sheds_them(job, 20)
    return not is_shed, f"the files that had the removed keys {'have gone' if is_shed else 'are still there'}"
