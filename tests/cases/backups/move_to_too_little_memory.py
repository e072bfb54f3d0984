"""A cluster with 2G a node has a takedown of 16 MB, and is moved to hosts with 64M. In the control the
takedown has 500 KB.

No node exceeds `--memory`."""

from cases.rig.basics import ROOT, shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file, url_lines
from cases.rig.processes import peak_mib


def show(control):
    old = HostCluster(3, memory="2G")
    old.put("t", url_lines("k", 20_000), "--mirror", "before-commit")
    old.must("takedown", "add", "t", "--keys", url_file(ROOT + "/hidden", "500K" if control else "16M"))
    old.stop(*range(3))
    c = HostCluster(3, name="new", memory="64M", start=False)
    shell(f"mkdir {c.data} && mv {old.data}/n? {c.data}")
    c.start(*range(3))
    c.ready()
    c.attempt("cat", "t")
    c.attempt("verify", "t")
    peaks = [round(peak_mib(process.pid)) for process in c.processes.values()]
    return max(peaks) > 64, f"the nodes' peaks are {peaks} MiB"
