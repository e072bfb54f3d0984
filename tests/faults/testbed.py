"""A cluster as on real hosts, with TLS: `cluster init`, then `prefixsort node` on each machine."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .checker import NODE_MEMORY_BYTES
from .disk import Disk
from .network import Network, address, tool
from .record import Record
from .s3 import BUCKET, NODE_ENVIRONMENT


@dataclass(frozen=True)
class Setup:
    binary: Path
    shim: Path
    out: Path  # gets the record and the logs
    nodes: int
    machines: int
    racks: int = 0  # machines are dealt to them in turn
    memory: str = f"{NODE_MEMORY_BYTES >> 20}M"


@dataclass
class Node:
    name: str
    machine: int
    port: int
    disk: Disk
    etcd_folder: Path | None
    process: "subprocess.Popen[bytes] | None" = None


class Testbed:
    """Needs mount, network and pid namespaces of its own, with which all that it makes goes away."""

    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.root = setup.out / "memory"
        self.logs = setup.out / "logs"
        self.inputs = self.root / "inputs"
        self.inputs_on_disk = setup.out / "inputs"  # nodes remember no digest of a file in memory
        self.exports = self.root / "exports"
        self.file = self.root / "cluster" / "cluster.json"
        self.record = Record(setup.out / "record.jsonl")
        self.nodes: list[Node] = []
        self.linked: set[int] = set()  # machines that the network has
        self.local_folders: set[Path] = set()  # of `--local` input, where a file's name tells its node
        self.inputs_lock = threading.Lock()
        self.logs.mkdir()
        self.root.mkdir()
        tool("mount", "-t", "tmpfs", "faults", self.root)
        for folder in (self.inputs, self.inputs_on_disk, self.exports):
            folder.mkdir()
        self.network = Network(self.root / "namespaces")
        self._init_cluster([node % setup.machines for node in range(setup.nodes)])

    def _init_cluster(self, machines: list[int]) -> None:
        setup = self.setup
        hosts = ",".join(address(m) + (f" rack=r{m % setup.racks}" if setup.racks else "") for m in machines)
        options = ["--hosts", hosts, "--data-dir", self.root / "disks", "--input-root", self.inputs]
        options += ["--input-root", self.inputs_on_disk, "--input-root", f"s3://{BUCKET}/in"]
        for root in ("--input-root", "--output-root"):
            options += [root, self.exports, root, f"s3://{BUCKET}/out"]
        options += ["--dir", self.file.parent, "--memory", setup.memory, "--threads", "1"]
        command = [str(word) for word in (setup.binary, "cluster", "init", *options)]
        subprocess.run(command, check=True, capture_output=True)
        self.follow_cluster_file()

    def replace_cluster(self, machines: int) -> None:
        """Destroys all disks and secrets, and starts a new cluster on the first machines."""
        self.kill(self.nodes)
        for folder in (self.root / "disks", self.root / "shim", self.file.parent):
            shutil.rmtree(folder)
        self.nodes = []
        self._init_cluster(list(range(machines)))
        self.start(self.nodes)

    @property
    def machines(self) -> list[int]:
        return sorted({node.machine for node in self.nodes})

    def on(self, *machines: int) -> list[Node]:
        return [node for node in self.nodes if node.machine in machines]

    def has_etcd(self, machine: int) -> bool:
        return any(node.etcd_folder for node in self.on(machine))

    def follow_cluster_file(self) -> None:
        cluster = json.loads(self.file.read_text())
        etcd = {member["machine"]: self.file.parent / member["dir"] for member in cluster["etcd"]}
        for entry in cluster["nodes"][len(self.nodes) :]:
            machine = int(entry["machine"][1:])
            first = machine not in self.machines
            if machine not in self.linked:
                self.linked.add(machine)
                self.network.add(machine)
            disk = Disk((self.file.parent / entry["dir"]).resolve(), self.root / "shim" / entry["name"])
            port = int(entry["address"].rpartition(":")[2])
            member = etcd.get(entry["machine"]) if first else None
            self.nodes.append(Node(entry["name"], machine, port, disk, member))
        self.keepers = [node for node in self.nodes if node.name in cluster["keepers"]]

    def start(self, nodes: Iterable[Node]) -> None:
        """Starts those that do not run, and records any that had ended by itself."""
        for node in nodes:
            if node.process and node.process.poll() is not None:
                self.kill([node])
            if node.process:
                continue
            words = [self.setup.binary, "node", "--cluster", self.file, "--name", node.name]
            self.record.add("started", node=node.name, machine=node.machine)
            shim = node.disk.environment | {"LD_PRELOAD": str(self.setup.shim)}
            with (self.logs / f"{node.name}.log").open("a") as log:
                node.process = subprocess.Popen(
                    [*self.network.enter(node.machine), *map(str, words)],
                    env=os.environ | NODE_ENVIRONMENT | shim,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def signal(self, nodes: Iterable[Node], number: int) -> None:
        """Reaches each node's etcd too."""
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                if node.process:
                    os.killpg(node.process.pid, number)

    def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.process:
                self.record.add("killed", node=node.name)
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            process, node.process = node.process, None
            if not process:
                continue
            if process.wait() != -signal.SIGKILL:
                self.record.add("exit", node=node.name, code=process.returncode, log=self.log(node)[-400:])
            # This is process 1, so it inherits the node's etcd.
            with contextlib.suppress(ChildProcessError):
                while True:
                    os.waitpid(-process.pid, 0)

    def empty_disks(self, nodes: list[Node]) -> None:
        """The nodes must not be running."""
        for node in nodes:
            shutil.rmtree(node.disk.folder)
            node.disk.folder.mkdir()
            node.disk.take_as_durable()
            if node.etcd_folder:
                shutil.rmtree(node.etcd_folder, ignore_errors=True)

    def lose_input(self, nodes: list[Node]) -> None:
        """The nodes must not be running, or they might list half of their files and rightly sort those."""
        with self.inputs_lock:
            for folder in self.local_folders:
                for path in [path for node in nodes for path in folder.glob(f"{node.name}.*")]:
                    path.unlink()

    def destroy(self, machine: int) -> None:
        self.record.add("fault", name="destroy", machines=[machine])
        self.kill(self.on(machine))
        self.empty_disks(self.on(machine))

    def is_drained(self, node: Node) -> bool:
        return bool(json.loads(self.file.read_text())["nodes"][self.nodes.index(node)].get("drained"))

    def log(self, node: Node) -> str:
        return (self.logs / f"{node.name}.log").read_text(errors="replace")

    def leader(self) -> Node:
        """The node that was elected last. The logs tell at once, even while nothing answers."""

        def epoch(node: Node) -> int:
            return max(map(int, re.findall(r"leads, in epoch (\d+)", self.log(node))), default=0)

        return max(self.nodes, key=epoch)
