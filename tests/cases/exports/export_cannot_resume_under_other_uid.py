"""The nodes' account has another number on each host, as the sysusers file may give, and a default
ACL lets all of them write under the output root. The node that began an export into an empty folder dies, and
the client is stopped. The same command must resume it. In the control, the target did not exist."""

import glob
import os
import shutil

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need_luck, need_program, need_root, shell, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_text

FIRST = 900


class Hosts(HostCluster):
    def node_program(self, machine):
        shell(f"chown -R {FIRST + machine} {self.etc(machine)}")
        return ["setpriv", f"--reuid={FIRST + machine}", "--regid=4000", "--clear-groups", self.program]


def show(control):
    need_root("other accounts")
    need_program("setfacl")
    os.chmod(ROOT, 0o755)
    shell("mkdir out && setfacl -m g:4000:rwx,d:g:4000:rwx out" + ("" if control else " && mkdir out/x"))
    program = shutil.copy(BINARY, ROOT + "/prefixsort")
    c = Hosts(4, program=program, start=False, options=("--output-root", f"{ROOT}/out"))
    shell(f"mkdir -p {c.data} && chmod 777 {c.data}")
    c.start(*range(4))
    c.ready()
    c.must("submit", "t", "--mirror", "before-commit", stdin=url_text("a", 30_000))
    words = ("export", "t", f"{ROOT}/out/x", "--shared", "--parts", 1000)
    client = c.spawn(*words)
    part = until(lambda: glob.glob("out/.x.prefixsort-drafts/*/files/part-*"), "a part in the draft")[0]
    client.kill()
    c.kill(os.stat(os.path.dirname(part)).st_uid - FIRST)
    need_luck(not glob.glob("out/x/part-*"), "the export ended too soon")
    status, _, said = c.attempt(*words, timeout=80)
    return status != 0, f"the same command exits {status}: {said[-250:]}"
