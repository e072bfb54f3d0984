"""The last backup, with a takedown, is made through a link to the place. Then every machine mounts an older
copy of the server. Under its plain name too, `restore` must refuse the place, and `backup list` and `backup`
must warn. So must the first two if only the link is turned to that copy. In the control, the server stays."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import ROOT, shell


def show(control):
    place, link = VAULT + "/t", ROOT + "/link"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", place)
    shell(f"cp -a {place} {place}-old && ln -s {place} {link}")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", link)

    def is_doubted(name):
        status, _, said = c.attempt("restore", "copy", name)
        warning = c.json("backup", "list", name, "--json").get("warning", "")
        return [status != 0 and "--backup 1" in said, "backup 2" in warning]

    if control:
        seen = is_doubted(link) + is_doubted(place)
        seen.append("old copy" in c.attempt("backup", "t", place)[2])
        return any(seen), f"refused and warned: {seen}"
    shell(f"ln -sfn {place}-old {link}")
    seen = is_doubted(link)
    os.rename(place, place + "-new")
    os.rename(place + "-old", place)
    seen += is_doubted(place)
    seen.append("old copy" in c.attempt("backup", "t", place)[2])
    return not all(seen), f"refused and warned: {seen}"
