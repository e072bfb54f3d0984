"""Nothing reads one node's log any more, as when its journal is stuck, and its etcd member crashes. The node
must start that member again.

In the control the log is a file. In the variant `closed` its reader has ended."""

import contextlib
import os
import signal

from cases.rig.basics import until, wait
from cases.rig.hosts import HostCluster
from cases.rig.processes import processes_with, signal_all


class PipedCluster(HostCluster):
    def node_program(self, machine):
        return ["sh", "-c", 'exec "$@" 2>>journal', "sh", self.program] if machine == 0 else [self.program]


def show(control, closed=False):
    if not control:
        os.mkfifo("journal")
    pipe = os.open("journal", os.O_RDWR | os.O_NONBLOCK | os.O_CREAT)
    c = PipedCluster(4)
    with contextlib.suppress(BlockingIOError):
        while not control and not closed:
            os.write(pipe, b"\n")
    if closed:
        os.close(pipe)
    signal_all(processes_with("--name=m0"), signal.SIGABRT)  # it says why it ends, as after any fatal error
    until(lambda: not c.etcd_status(0), "the member to stop")
    is_back = wait(lambda: c.etcd_status(0), 30)
    return not is_back, f"the member is back: {bool(is_back)}; its node's exit: {c.processes[0].poll()}"
