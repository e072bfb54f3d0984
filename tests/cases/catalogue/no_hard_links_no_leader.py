"""The data folders are on a file system without hard links, such as exFAT, some SMB shares or a virtual
machine's shared folder. strace stands in for it, and refuses `link` as those do. In the control the program
is release 0.6.0.

The manual names no such need, and what an earlier release stored opens whole."""

import os

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need, need_program
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE


class WithoutLinks(HostCluster):
    def node_program(self, machine):
        calls = ["-e", "trace=link,linkat", "-e", "inject=link,linkat:error=EPERM"]
        return ["strace", "-f", "--seccomp-bpf", "-o", f"{ROOT}/trace{machine}", *calls, str(self.program)]


def show(control):
    need_program("strace")
    old = OLD_RELEASE.with_name("0.6.0")
    need(os.path.exists(old), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = WithoutLinks(3, program=old)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    c.stop(0, 1, 2, kill=True)
    c.program = old if control else BINARY
    c.start(0, 1, 2)
    status, out, said = c.attempt("cat", "index")
    return out != b"a\n", f"cat exits {status}: {said[-300:]}"
