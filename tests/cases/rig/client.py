"""What a user does with a cluster of any kind: commands, and requests over HTTP."""

import hashlib
import http.client
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from cluster_fixture import BINARY, Cluster, run
from http_client import Api

from cases.rig.basics import ROOT, say

ENDED = ("committed", "failed")


def token_in(folder, name="token"):
    return Path(folder, "secrets", name).read_text().strip()


class Client:
    file: Path
    env: dict[str, str]
    program: Any = BINARY
    timeout = 120
    status_timeout = 120

    def run(self, *words, at=None, timeout=None, program=None, **options):
        """As `cluster_fixture.run`. `at` is another copy of the cluster's folder."""
        env = self.env | ({"PREFIXSORT_CLUSTER": f"{at}/cluster.json"} if at else {})
        program = program or [self.program]
        return run(*words, env=env, timeout=timeout or self.timeout, program=program, **options)

    def attempt(self, *words, show=False, **options):
        """Returns the exit status, the output and the messages. The status is None after the timeout."""
        status: Any
        try:
            done = self.run(*words, check=False, **options)
            status, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired as late:
            status, out, err = None, late.stdout or b"", (late.stderr or b"") + b"(it had not ended)"
        said = err.decode(errors="replace").strip()
        if show:
            say("$", *words, f"-> {status}\n{out[:1500].decode(errors='replace')}{said[-1200:]}".rstrip())
        return status, out, said

    def must(self, *words, **options):
        status, out, said = self.attempt(*words, **options)
        assert status == 0, f"{words[:4]} exited {status}: {said[-600:]}"
        return out

    spawn: Any = Cluster.start

    def spawn_for_text(self, *words):
        """Its output and its messages come as one text."""
        return self.spawn(*words, stderr=subprocess.STDOUT, text=True)

    def argv(self, *words, at=None):
        return [str(self.program), *map(str, words), "--cluster", f"{at or self.file.parent}/cluster.json"]

    def json(self, *words):
        return json.loads(self.must(*words))

    def json_if_any(self, *words, **options):
        try:
            return json.loads(self.attempt(*words, **options)[1])
        except ValueError:
            return {}

    def config(self, at=None):
        return json.loads(Path(at or self.file.parent, "cluster.json").read_text())

    def status(self):
        return self.json_if_any("cluster", "status", "--json", timeout=self.status_timeout)

    def leader_number(self):
        name = self.status().get("leader")
        return int(name[1:]) if name else None

    def tables(self):
        seen = self.json_if_any("ls", "--json")
        return sorted(table["name"] for table in seen["tables"]) if seen else None

    def table(self, name):
        listed = self.json("ls", "--json")
        return next(one for one in listed["tables"] + listed["datasets"] if one["name"] == name)

    def is_safe(self, name):
        one = self.table(name)
        return one.get("mirrored", True) and not one["at_risk"]

    def holders(self, name):
        return [part["nodes"] for part in self.json("ls", name, "--json")["parts"]]

    def keys(self, table):
        return self.must("cat", table).split(b"\n")[:-1]

    def digest(self, table):
        """Or else why the table cannot be read."""
        status, out, said = self.attempt("cat", table)
        return hashlib.md5(out).hexdigest() if status == 0 else f"exit {status}: {said[-300:]}"

    def require_table(self, table, wanted):
        assert self.must("cat", table) == wanted, f"table {table} has wrong keys"

    def job(self, *words):
        """Runs submit or merge. Returns the exit status, the report and the messages."""
        path = Path(ROOT, "report.json")
        path.unlink(missing_ok=True)
        status, _, said = self.attempt(*words, "--report", path)
        return status, json.loads(path.read_text()) if path.exists() else {}, said

    def commit(self, *words):
        status, report, said = self.job(*words)
        assert status == 0, f"{words[:4]} exited {status}: {said[-600:]}"
        return report

    def detach(self, *words):
        return self.must(*words, "--detach").decode().strip()

    def report(self, job):
        return self.json("job", "report", job)

    def follow(self, job, seconds):
        """Returns the job's last status, and how long it was watched."""
        began, shown = time.time(), None
        status: dict[str, Any] = {}
        while time.time() - began < seconds and status.get("state") not in ENDED:
            time.sleep(0.5)
            status = json.loads(self.attempt("job", "status", job, "--json")[1] or "{}")
            line = [
                status.get(field) for field in ("state", "phase", "done", "total", "waiting_for", "error")
            ]
            if line != shown:
                say(*(shown := line))
        return status, time.time() - began

    @property
    def token(self):
        return token_in(self.file.parent)

    @property
    def reader_token(self):
        return token_in(self.file.parent, "read-only-token")

    def connect(self, node, timeout=90):
        connection = Api(self, node).connect()
        connection.timeout = timeout
        connection.connect()
        return connection

    def dial(self, node):
        """A bare socket, for requests that no library would send."""
        return self.connect(node, 30).sock

    def request(self, node, method, path, body=None, headers=None, token=None, timeout=90):
        """Returns the status, the body and the headers."""
        connection = self.connect(node, timeout)
        try:
            fields = {"Authorization": f"Bearer {token or self.token}"} | (headers or {})
            connection.request(method, path, body, fields)
            answer = connection.getresponse()
            return answer.status, answer.read(), answer.headers
        finally:
            connection.close()

    def ask(self, node, path, method="GET", body=None, token=None, timeout=30):
        """Likewise, with the weakest token that will do. The status is 0 if no whole answer came."""
        token = token or (self.reader_token if method in ("GET", "HEAD") else self.token)
        try:
            return self.request(node, method, path, body, token=token, timeout=timeout)
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), {}
