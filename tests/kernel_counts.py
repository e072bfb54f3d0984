"""The kernel's count of TCP payload between a local cluster's processes, from `ss`."""

import contextlib
import re
import subprocess
from collections import Counter
from pathlib import Path


class KernelCounts:
    def __init__(self, cluster):
        self.pids = {name: cluster.pid(name) for name in cluster.states()}
        self.flows = {}

    def owners(self):
        """By the socket's inode."""
        found = {}
        for name, pid in self.pids.items():
            for link in Path(f"/proc/{pid}/fd").glob("*"):
                with contextlib.suppress(FileNotFoundError):
                    found[str(link.readlink())] = name
        return found

    def read(self):
        """Bytes so far, by sender, receiver and socket. Closed connections keep their last count."""
        owners = self.owners()
        listing = subprocess.run(["ss", "-tineHO"], capture_output=True, text=True, check=True).stdout
        ends = {}
        for line in listing.splitlines():
            inode = re.search(r" ino:(\d+)", line)
            if inode and (owner := owners.get(f"socket:[{inode[1]}]")):
                received = re.search(r" bytes_received:(\d+)", line)
                ends[tuple(line.split()[3:5])] = owner, int(received[1]) if received else 0
        for (local, remote), (receiver, count) in ends.items():
            if (remote, local) in ends and (sender := ends[remote, local][0]) != receiver:
                self.flows[sender, receiver, (local, remote)] = count
        return Counter(self.flows)


def sent_by(flows, name):
    return sum(count for (sender, _, _), count in flows.items() if sender == name)


def received_by(flows, name):
    return sum(count for (_, receiver, _), count in flows.items() if receiver == name)
