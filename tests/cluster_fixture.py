"""A local cluster for end-to-end tests, driven through the command line as a user would."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("PREFIXSORT_BINARY", REPOSITORY / "build" / "prefixsort"))


def run(*words, stdin=b"", check=True, timeout=120, env=None, cwd=None):
    """Runs prefixsort and returns the finished process, whose output is bytes."""
    command = [str(word) for word in (BINARY, *words)]
    environment = {name: value for name, value in os.environ.items() if name != "PREFIXSORT_CLUSTER"}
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


def is_gone(pid):
    """Whether the process has ended, reaped or not."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return fields[0] in "ZX" and int(fields[17]) <= 1


class Cluster:
    """Processes are named "n0" for a node and "etcd-m0" for an etcd member. Nodes may read `inputs`."""

    def __init__(self, folder, nodes=4, machines=None, memory="128M", threads=1, env=None):
        self.folder = Path(folder) / "cluster"
        self.inputs = Path(folder) / "inputs"
        self.inputs.mkdir(parents=True, exist_ok=True)
        self.file = self.folder / "cluster.json"
        self.nodes = nodes
        self.env = {"PREFIXSORT_CLUSTER": str(self.file)} | (env or {})
        self.options = ["--memory", memory, "--threads", threads, "--input-root", self.inputs]
        self.options += ["--machines", machines] if machines else []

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
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: all(map(is_gone, pids)), f"{names} to end")

    def destroy(self, *names):
        """Kills the processes and deletes their disks."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.dir(name))

    def pause(self, *names):
        for name in names:
            os.kill(self.pid(name), signal.SIGSTOP)

    def resume(self, *names):
        for name in names:
            os.kill(self.pid(name), signal.SIGCONT)

    def restart(self, *names):
        """Kills the processes, then starts them and any others that are down."""
        self.kill(*names)
        self.up()
