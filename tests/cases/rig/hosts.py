"""A cluster as on real hosts. Each has its own copy of the cluster's folder, and so has the operator."""

import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request

from cluster_fixture import BINARY, Hosts

from cases.rig.basics import ROOT, need_program, need_root, say, shell, wait
from cases.rig.client import Client
from cases.rig.inputs import write


class HostCluster(Client, Hosts):
    timeout = 90
    status_timeout = 30

    def __init__(self, size, name="c", program=BINARY, start=True, memory="128M", inputs=ROOT, options=()):
        self.size, self.program = size, program
        os.makedirs(folder := f"{ROOT}/{name}", exist_ok=True)
        super().__init__(folder, size, memory=memory, options=["--input-root", inputs, *options])
        self.admin, self.data = str(self.file.parent), f"{folder}/data"
        for machine in range(size):
            self.install(machine)
        if start:
            self.start(*range(size))
            self.ready()

    def etc(self, machine):
        return str(self.file_of(machine).parent)

    def disk(self, machine):
        return [f"{self.data}/n{machine}", f"{self.data}/etcd-m{machine}"]

    def install(self, machine):
        shutil.rmtree(self.etc(machine), ignore_errors=True)
        shutil.copytree(self.admin, self.etc(machine))

    def client(self, name):
        """One more copy of the operator's folder."""
        return shutil.copytree(self.admin, f"{self.folder}/{name}")

    def node_program(self, machine):
        return [str(self.program)]

    def running(self, machine):
        return machine in self.processes and self.processes[machine].poll() is None

    def start(self, *machines, program=None, env=None):
        """Those that do not run yet."""
        usual = self.program, self.env
        self.program, self.env = program or self.program, self.env | (env or {})
        super().start(*(machine for machine in machines if not self.running(machine)))
        self.program, self.env = usual

    def signal(self, machine, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[machine].pid, number)

    def stop(self, *machines, kill=False):
        """As systemd does: SIGTERM to the node, and then SIGKILL to what is left of its group."""
        started = [machine for machine in machines if machine in self.processes]
        for machine in started:
            if kill:
                self.signal(machine, signal.SIGKILL)
            elif self.running(machine):
                self.processes[machine].terminate()
        for machine in started:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.processes[machine].wait(10)
            self.signal(machine, signal.SIGKILL)
            self.processes.pop(machine).wait()
        time.sleep(0.2)

    def is_ready(self, status):
        """There is a leader, each node that runs is up, as is its etcd member, and no such keeper lags."""
        nodes = [node for machine, node in enumerate(status["nodes"]) if self.running(machine)]
        members = [one for one in status["etcd"] if one["machine"] in {node["machine"] for node in nodes}]
        return all(one["state"] == "up" for one in nodes + members) and all(
            node.get("caught_up", True) for node in nodes if node.get("keeper")
        )

    def ready(self, seconds=60, must=True):
        """Returns the status."""
        seen = wait(lambda: (now := self.status()).get("leader") and self.is_ready(now) and now, seconds)
        assert seen or not must, "the cluster did not become ready"
        return seen

    def put(self, table, lines, *words, **options):
        return self.must("submit", table, write(f"{self.folder}/upload.txt", lines), *words, **options)

    def in_turn(self, *commands, gap=0.0):
        """Starts each (folder, words), `gap` seconds apart. Returns each one's exit status and messages."""
        started = []
        for folder, words in commands:
            pipes = subprocess.DEVNULL, subprocess.DEVNULL, subprocess.PIPE
            started.append(
                subprocess.Popen(
                    self.argv(*words, at=folder), stdin=pipes[0], stdout=pipes[1], stderr=pipes[2]
                )
            )
            time.sleep(gap)
        said = [one.communicate(timeout=150)[1].decode().strip() for one in started]
        return [(one.returncode, text) for one, text in zip(started, said)]

    def interrupted(self, rename):
        """A `program` that gets SIGINT as it renames a file for the `rename`th time."""
        need_program("strace")
        calls = "rename,renameat,renameat2"
        inject = f"inject={calls}:signal=INT:when={rename}"
        return ["strace", "-f", "-o", ROOT + "/trace", "-e", f"trace={calls}", "-e", inject, self.program]

    def http_statuses(self, token):
        """What each running node answers to this token."""
        return {
            node["name"]: self.ask(machine, "/v1/tables", token=token, timeout=8)[0]
            for machine, node in enumerate(self.config()["nodes"])
            if self.running(machine)
        }

    def etcd_status(self, member):
        """The member's own account of itself, or None."""
        secrets, address = self.admin + "/secrets", self.config()["etcd"][member]["address"]
        return ask_etcd(address, "maintenance/status", {}, secrets, secrets, 2)

    def show_events(self, machine, prefix, last):
        for line in [line for line in self.log(machine).splitlines() if f'"event":"{prefix}' in line][-last:]:
            say(f"n{machine}:", line[25:420])


class ServiceCluster(HostCluster):
    """Set up as docs/nightly.md says: each host's folder belongs to the account that runs its node."""

    ACCOUNT = 65534

    def __init__(self, size):
        need_root("a second account")
        os.chmod(ROOT, 0o755)
        # A copy, which that account can reach.
        super().__init__(size, program=shutil.copy(BINARY, ROOT + "/prefixsort"), start=False)
        os.makedirs(self.data)
        for folder in [self.data, *map(self.etc, range(size))]:
            self.give(folder)
        self.start(*range(size))
        self.ready()

    def give(self, folder):
        shell(f"chown -R {self.ACCOUNT}:{self.ACCOUNT} {folder}")

    def node_program(self, machine):
        return [
            "setpriv",
            f"--reuid={self.ACCOUNT}",
            f"--regid={self.ACCOUNT}",
            "--clear-groups",
            self.program,
        ]

    def on_host(self, machine, *words, root=True):
        program = None if root else self.node_program(machine)
        return self.attempt(*words, at=self.etc(machine), program=program, show=True)


def ask_etcd(address, call, request, trusted, secrets, timeout):
    """With the authority in the folder `trusted` and the certificate in `secrets`. None if it is refused."""
    context = ssl.create_default_context(cafile=trusted + "/ca.pem")
    context.verify_flags = ssl.VERIFY_DEFAULT
    context.load_cert_chain(secrets + "/cert.pem", secrets + "/key.pem")
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    opener = urllib.request.build_opener(*handlers)
    try:
        return json.load(opener.open(f"https://{address}/v3/{call}", json.dumps(request).encode(), timeout))
    except OSError:
        return None


def etcd_serves(address, trusted, secrets):
    """Whether the member counts its keys for that certificate."""
    everything = {"key": "AA==", "range_end": "AA==", "count_only": True}
    answer = ask_etcd(address, "kv/range", everything, trusted, secrets, 10)
    return answer is not None and int(answer["count"]) > 0
