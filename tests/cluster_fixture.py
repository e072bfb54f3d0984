"""A local cluster for end-to-end tests, driven through the command line as a user would."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("PREFIXSORT_BINARY", REPOSITORY / "build" / "prefixsort"))
PIN_SECONDS = 30  # how long a version's files stay after its last read
NETWORK_CLAIMS: list[socket.socket] = []  # held until the process ends


def run(*words, stdin=b"", check=True, timeout=120, env=None, cwd=None, program=(BINARY,)):
    """Runs prefixsort and returns the finished process, whose output is bytes."""
    command = [str(word) for word in (*program, *words)]
    environment = {name: value for name, value in os.environ.items() if name != "PREFIXSORT_CLUSTER"}
    environment["RES_OPTIONS"] = "attempts:0"  # made-up host names go to no name server
    done = subprocess.run(
        command,
        input=stdin,
        capture_output=True,
        check=False,
        timeout=timeout,
        env=environment | (env or {}),
        cwd=cwd,
    )
    assert not check or done.returncode == 0, f"{command} exited {done.returncode}: {done.stderr.decode()}"
    return done


def wait_until(condition, what, timeout=30):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def send_signal(pids, number):
    for pid in pids:
        os.kill(pid, number)


def freeze_when(pids, condition, what):
    """Like `wait_until`, but the processes run only for moments between the looks, and are left stopped.

    So they are caught in a state that may last for less time than a look takes."""
    deadline = time.monotonic() + 60
    send_signal(pids, signal.SIGSTOP)
    while not (value := condition()):
        send_signal(pids, signal.SIGCONT)
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.005)
        send_signal(pids, signal.SIGSTOP)
    return value


def is_gone(pid):
    """Whether the process has ended, reaped or not."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return fields[0] in "ZX" and int(fields[17]) <= 1


def own_network():
    """Three parts of a loopback address that no other test has, so that the default ports are free."""
    NETWORK_CLAIMS.append(claim := socket.socket(socket.AF_UNIX))
    for number in range(256, 1 << 16):
        with contextlib.suppress(OSError):
            claim.bind(f"\0prefixsort-test-network-{number}")
            return f"127.{number // 256}.{number % 256}"
    raise AssertionError("no loopback network is free")


class Cluster:
    """Processes are named "n0" for a node and "etcd-m0" for an etcd member. Nodes may read `inputs`."""

    def __init__(
        self, folder, nodes=4, machines=None, memory="128M", threads=1, env=None, racks=None, options=()
    ):
        self.folder = Path(folder) / "cluster"
        self.inputs = Path(folder) / "inputs"
        self.inputs.mkdir(parents=True, exist_ok=True)
        self.file = self.folder / "cluster.json"
        self.nodes = nodes
        self.env = {"PREFIXSORT_CLUSTER": str(self.file)} | (env or {})
        self.options = ["--memory", memory, "--threads", threads, "--input-root", self.inputs, *options]
        self.options += ["--machines", machines] if machines else []
        self.options += ["--racks", racks] if racks else []

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.down()
            raise
        return self

    def __exit__(self, *_):
        self.down()

    def run(self, *words, **options):
        return run(*words, env=self.env, **options)

    def start(self, *words, **options):
        """Starts a command without waiting for it."""
        pipes: dict[str, Any] = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        return subprocess.Popen([BINARY, *map(str, words)], env=os.environ | self.env, **(pipes | options))

    def json(self, *words):
        return json.loads(self.run(*words).stdout)

    def up(self):
        """Starts whatever is not running, and waits until all is ready."""
        self.run("cluster", "up", "--dir", self.folder, "--nodes", self.nodes, *self.options)

    def down(self):
        if self.file.exists():
            self.run("cluster", "down")

    def status(self):
        return self.json("cluster", "status", "--json")

    def states(self):
        status = self.status()
        states = {node["name"]: node["state"] for node in status["nodes"]}
        return states | {f"etcd-{member['machine']}": member["state"] for member in status["etcd"]}

    def leader(self, other_than=None):
        """Waits for a leader, and returns its name."""

        def current():
            name = self.status()["leader"]
            return name if name != other_than else None

        return wait_until(current, "a leader")

    def pid(self, name):
        stem = name if name.startswith("etcd-") else f"node-{name}"
        return int((self.folder / "run" / f"{stem}.pid").read_text().split()[0])

    def dir(self, name):
        return self.folder / name

    def log(self, name):
        stem = name if name.startswith("etcd-") else f"node-{name}"
        return (self.folder / "logs" / f"{stem}.log").read_text()

    def kill(self, *names):
        pids = [self.pid(name) for name in names]
        send_signal(pids, signal.SIGKILL)
        wait_until(lambda: all(map(is_gone, pids)), f"{names} to end")

    def destroy(self, *names):
        """Kills the processes and deletes their disks."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.dir(name))

    def pause(self, *names):
        send_signal(map(self.pid, names), signal.SIGSTOP)

    def resume(self, *names):
        send_signal(map(self.pid, names), signal.SIGCONT)

    def restart(self, *names):
        """Kills the processes, then starts them and any others that are down."""
        self.kill(*names)
        self.up()


class Hosts:
    """A cluster as on real hosts: one loopback address a machine, and nodes that run etcd themselves.

    Each host gets a copy of the cluster's folder when it first starts. Commands use the original."""

    def __init__(self, folder, machines, env=None, racks=None, memory="64M", options=()):
        self.folder = Path(folder)
        self.file = self.folder / "config" / "cluster.json"
        self.env = {"PREFIXSORT_CLUSTER": str(self.file)} | (env or {})
        self.processes = {}
        self.network = own_network()
        hosts = ",".join(self.host(at) + (f" rack={racks[at]}" if racks else "") for at in range(machines))
        options = ["--data-dir", self.folder / "data", "--memory", memory, "--threads", 1, *options]
        self.run("cluster", "init", "--dir", self.file.parent, "--hosts", hosts, *options)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)

    def host(self, machine):
        return f"{self.network}.{machine + 1}"

    def run(self, *words, **options):
        return run(*words, env=self.env, **options)

    spawn = Cluster.start

    def pause(self, machine):
        os.killpg(self.processes[machine].pid, signal.SIGSTOP)

    def status(self):
        return json.loads(self.run("cluster", "status", "--json").stdout)

    def folders(self, machine):
        data = self.folder / "data"
        return [folder for folder in (data / f"n{machine}", data / f"etcd-m{machine}") if folder.exists()]

    def file_of(self, machine):
        return self.folder / f"config-{machine}" / "cluster.json"

    def log(self, machine):
        return (self.folder / f"n{machine}.log").read_text()

    def node_program(self, machine):
        return [str(BINARY)]

    def start(self, *machines):
        for machine in machines:
            file = self.file_of(machine)
            if not file.exists():
                shutil.copytree(self.file.parent, file.parent)
            words = [*self.node_program(machine), "node", "--cluster", str(file), "--name", f"n{machine}"]
            with (self.folder / f"n{machine}.log").open("a") as log:
                self.processes[machine] = subprocess.Popen(
                    words, env=os.environ | self.env, stderr=log, start_new_session=True
                )

    def kill(self, *machines):
        """All stop before any can see another go, as in a power cut."""
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for machine in machines:
                os.killpg(self.processes[machine].pid, number)
        for machine in machines:
            self.processes.pop(machine).wait()

    def destroy(self, machine):
        self.kill(*{machine} & set(self.processes))
        for folder in self.folders(machine):
            shutil.rmtree(folder)

    def await_healthy(self):
        """Until all that run are up, and their copies of the catalogue have caught up."""

        def is_healthy():
            status = self.status()
            running = [
                process
                for process in status["nodes"] + status["etcd"]
                if int(process["machine"][1:]) in self.processes
            ]
            return status["leader"] and all(
                process["state"] == "up" and (not process.get("keeper") or process.get("caught_up", True))
                for process in running
            )

        wait_until(is_healthy, "the cluster to be healthy", timeout=60)
