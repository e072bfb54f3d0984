"""A cluster as `cluster up` makes it, in ./cluster."""

import glob
import os
import shutil
import signal
import subprocess
import time

from cluster_fixture import BINARY, Cluster, is_gone

from cases.rig.basics import ROOT, shell, until, wait
from cases.rig.client import Client
from cases.rig.disks import mount_ext4
from cases.rig.processes import cpu_seconds, peak_mib, processes_with, signal_all


class LocalCluster(Client, Cluster):
    """With None for `memory` or `threads`, the program's default holds."""

    def __init__(
        self, nodes, memory="128M", threads=1, inputs=(), outputs=(), env=None, options=(), timeout=120
    ):
        super().__init__(ROOT, nodes, env=env)
        self.timeout = timeout
        settings = [("--memory", memory), ("--threads", threads)]
        settings += [("--input-root", root) for root in inputs] + [
            ("--output-root", root) for root in outputs
        ]
        self.options = [*(word for pair in settings if pair[1] for word in pair), *options]
        self.up()

    def pid(self, name):
        """Takes a node's number too."""
        return super().pid(f"n{name}" if isinstance(name, int) else name)

    def pids(self):
        return {node["name"]: node["pid"] for node in self.status()["nodes"] if node.get("pid")}

    def leader(self, other_than=None):
        return until(lambda: (name := self.status().get("leader")) != other_than and name, "a leader")

    def follower(self):
        leader = self.leader_number()
        return next(node for node in range(self.nodes) if node != leader)

    def is_up(self, name):
        return self.states().get(name) == "up"

    def alive(self, node):
        return self.peak_mib(node) > 0

    def peak_mib(self, node):
        return peak_mib(self.pid(node))

    def peaks(self):
        """Of the nodes that run, in MiB."""
        peaks = {name: round(peak_mib(pid)) for name, pid in self.pids().items()}
        assert all(peaks.values()), f"a node has ended: {peaks}"
        return peaks

    def cpu_seconds(self, node):
        return cpu_seconds(self.pid(node))

    def log_lines(self, name, word):
        return [line for line in self.log(name).splitlines() if word in line]

    def files(self, name, pattern="*"):
        return sorted(glob.glob(f"cluster/{name}/data/*/{pattern}"))

    def kill(self, *names):
        """Even those that have ended already."""
        pids = [pid for name in names for pid in processes_with("node", "--name", name)]
        signal_all(pids, signal.SIGKILL)
        wait(lambda: all(map(is_gone, pids)), 10, 0.02)

    def destroy_machine(self, name):
        """The node's whole machine, with its etcd member."""
        nodes = self.config()["nodes"]
        machine = next(node["machine"] for node in nodes if node["name"] == name)
        etcd = processes_with("etcd", "--machine", machine) + processes_with(f"--name={machine}")
        signal_all(etcd, signal.SIGKILL)
        for node in nodes:
            if node["machine"] == machine:
                self.kill(node["name"])
                shutil.rmtree(self.dir(node["dir"]), ignore_errors=True)
        shutil.rmtree(self.dir(f"etcd-{machine}"), ignore_errors=True)

    def start_all(self):
        words = ("cluster", "up", "--dir", self.folder)
        if self.attempt(*words)[0] != 0:  # a node may have been on its way out
            self.must(*words)

    def give_own_disk(self, name, mount=mount_ext4):
        self.kill(name)
        shutil.move(self.dir(name), f"before-{name}")
        mount(f"cluster/{name}")
        shell(f"cp -a before-{name}/. cluster/{name}")
        self.start_all()

    def restart_gently(self, name, binds=()):
        """By SIGTERM. It comes back in a mount namespace of its own, where each (source, place) is bound."""
        os.kill(pid := self.pid(name), signal.SIGTERM)
        until(lambda: is_gone(pid), "the node to stop")
        script = "".join(f"mount --bind '{source}' '{place}' && " for source, place in binds) + 'exec "$@"'
        prefix = ["unshare", "-m", "sh", "-c", script, "sh"] if binds else []
        self.must("cluster", "up", "--dir", self.folder, program=[*prefix, BINARY])

        def is_calm():
            now = self.status()
            return now.get("leader") and all(
                node["state"] == "up" and (node.get("caught_up") or not node["keeper"])
                for node in now["nodes"]
            )

        until(is_calm, "all nodes")

    def make_leader(self, name, restart=None):
        for _ in range(100):
            if (now := self.leader()) == name:
                return
            (restart or self.restart_gently)(now)
        raise AssertionError(f"{name} never led")

    def at_once(self, commands):
        """Starts the commands together. Returns the messages of those that failed, and the seconds taken."""
        return self.behind_gate(commands)()

    def behind_gate(self, commands):
        """Likewise, but only when the result is called."""
        gate, opener = os.pipe()
        clients = [
            subprocess.Popen(
                ["sh", "-c", 'read x; exec "$@"', "sh", BINARY, *map(str, words)],
                env=os.environ | self.env,
                stdin=gate,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
            )
            for words in commands
        ]

        def release():
            began = time.time()
            os.close(opener)
            errors = [client.communicate()[1].decode().strip() for client in clients]
            os.close(gate)
            return [error for client, error in zip(clients, errors) if client.returncode], time.time() - began

        return release


def copies(pattern="segment-*", job="*"):
    """{file name: [paths]}, for the stored files that are not set aside."""
    found: dict[str, list[str]] = {}
    for path in sorted(glob.glob(f"cluster/n*/data/{job}/{pattern}")):
        found.setdefault("/".join(path.split("/")[3:]), []).append(path)
    return found


def has_two_copies_of_all():
    return all(len(paths) == 2 for paths in copies().values())


def node_of(path):
    return path.split("/")[1]


def set_aside_name(path):
    return "{}/damaged-{}".format(*os.path.split(path))
