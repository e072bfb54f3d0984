"""The data folders are on a file system without hard links, for which strace stands in. All nodes go back to
a backup, and then n3 gets back its disk from before the restore. In the control, links work.

"After the cluster went back to a backup, a keeper returns with records from before the restore": it counts
as an emptied disk, its files are kept in `later-records/`, and there is nothing to do."""

import glob
import os

from cases.catalogue.no_hard_links_no_leader import WithoutLinks
from cases.rig.basics import need_program, shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    need_program("strace")
    c = (HostCluster if control else WithoutLinks)(4)
    c.put("index", url_lines("a", 2000), "--mirror", "before-commit")
    c.stop(*range(4), kill=True)
    shell(f"cd {c.data} && tar -cf ../backup.tar n?")
    c.start(*range(4))
    c.ready()
    c.put("later", url_lines("b", 2000), "--mirror", "before-commit")
    c.stop(*range(4), kill=True)
    shell(f"cd {c.data} && mv n3 ../own-disk && rm -rf n? etcd-* && tar -xf ../backup.tar")
    c.start(*range(4))
    c.ready()
    c.put("new", url_lines("c", 2000), "--mirror", "before-commit")
    c.stop(3, kill=True)
    shell(f"cd {c.data} && rm -rf n3 && mv ../own-disk n3")
    had = {os.path.relpath(path, f"{c.data}/n3") for path in glob.glob(f"{c.data}/n3/data/*/*")}
    c.start(3)
    is_ready = bool(c.ready(30, must=False))
    c.attempt("cluster", "status", show=True)
    c.show_events(3, "", 4)
    gone = [name for name in had if not glob.glob(f"{c.data}/n3/**/{name}", recursive=True)]
    c.stop(0, kill=True)
    status, _, said = c.attempt("rm", "new", timeout=30)
    return not is_ready or bool(gone), (
        f"n3 is up and level: {is_ready}; of its {len(had)} files, {len(gone)} are deleted; "
        f"with n0 down, rm exits {status}: {said[-200:]}"
    )
