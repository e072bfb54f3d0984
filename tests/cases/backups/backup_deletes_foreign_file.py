"""A folder with the operator's only copy of a CDX file, index-00001.cdx, is named as a backup's place. The
backup may refuse the folder or use it, but must leave the file. In the control it is part-00001.cdx."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.inputs import write


def show(control):
    c, place = cluster_with_vault(), VAULT + "/t"
    own = write(f"{place}/{'part' if control else 'index'}-00001.cdx", [b"an old crawl\n"])
    statuses = []
    for night in range(2):
        c.must("submit", "t", stdin=b"night %d\n" % night)
        statuses.append(c.attempt("backup", "t", place, show=True)[0])
    return not os.path.exists(own), f"the backups exit {statuses}, and leave {sorted(os.listdir(place))}"
