"""Real etcd members behind proxies, which give the answers of one that is overloaded, full or newer."""

import contextlib
import http.client
import http.server
import json
import shutil
import ssl
import threading

import pytest
from cluster_fixture import Hosts, wait_until
from test_cluster_catalog import KEYS, commit, etcd_wrapper
from test_cluster_recovery import call_etcd

REAL_PORT = 12379
LISTEN_ELSEWHERE = f"""for word; do
  shift
  case $word in --listen-client-urls=*) word=${{word%:*}}:{REAL_PORT};; esac
  set -- "$@" "$word"
done
exec $ETCD "$@"
"""


class Proxy(http.server.ThreadingHTTPServer):
    """`hosts.answer(path, body)` gives a status and an answer, or None to leave that to etcd."""

    def __init__(self, hosts, machine):
        config = json.loads(hosts.file.read_text())
        super().__init__((hosts.host(machine), int(config["etcd"][0]["address"].split(":")[1])), Handler)
        self.hosts = hosts
        secrets = hosts.file.parent / config["secrets"]
        self.tls = ssl.create_default_context(cafile=secrets / "ca.pem")
        serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        for side in (self.tls, serving):
            side.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")
        self.socket = serving.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)


class Handler(http.server.BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        host = self.connection.getsockname()[0]
        self.etcd = http.client.HTTPSConnection(host, REAL_PORT, context=self.server.tls, timeout=30)
        with contextlib.closing(self.etcd), contextlib.suppress(OSError):
            super().handle()

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if made_up := self.server.hosts.answer(self.path, body):
            status, text = made_up[0], json.dumps(made_up[1]).encode()
        else:
            self.etcd.request(self.command, self.path, body, dict(self.headers))
            status, text = (response := self.etcd.getresponse()).status, response.read()
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(text), text))

    do_GET = do_POST


class ProxiedHosts(Hosts):
    def answer(self, path, body):
        return None


@pytest.fixture
def hosts(tmp_path):
    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(ProxiedHosts(tmp_path, 4, env=etcd_wrapper(tmp_path, LISTEN_ELSEWHERE)))
        for machine in range(4):
            proxy = stack.enter_context(Proxy(hosts, machine))
            threading.Thread(target=proxy.serve_forever, args=(0.05,)).start()
            stack.callback(proxy.shutdown)
        hosts.start(*range(4))
        hosts.await_healthy()
        yield hosts


def refuse_writes(hosts, count, status, code, words):
    """Returns the refusals that are still to be given."""
    left = [(status, {"code": code, "message": f"etcdserver: {words}"})] * count
    hosts.answer = lambda _, body: left.pop() if left and b"request_delete_range" in body else None
    return left


def logs(hosts):
    return "".join(map(hosts.log, hosts.processes))


@pytest.mark.parametrize("refusal", [(429, 8, "too many requests"), (400, 9, "not capable")])
def test_a_leader_outlasts_a_refusal_that_passes(hosts, refusal):
    def leader_key():
        return call_etcd(hosts, 0, "kv/range", {"key": "bGVhZGVy"})[1]["kvs"][0]["value"]

    commit(hosts, "t")
    node_and_epoch = leader_key()
    left = refuse_writes(hosts, 4, *refusal)
    commit(hosts, "u")
    assert not left and hosts.run("cat", "u").stdout == KEYS
    assert leader_key() == node_and_epoch


def test_a_full_database_is_named_and_not_asked_again(hosts):
    refuse_writes(hosts, 1, 429, 8, "mvcc: database space exceeded")
    commit(hosts, "t")
    assert "database space exceeded" in logs(hosts)


@pytest.mark.parametrize("joiner", [0, 3])
def test_no_member_is_removed_for_one_that_is_too_old_to_join(hosts, joiner):
    def members():
        return {member["ID"] for member in call_etcd(hosts, 1, "cluster/member/list", {})[1]["members"]}

    before = members()
    newer = (200, {"etcdserver": "3.99.1", "etcdcluster": "3.99.0"})
    hosts.answer = lambda path, _: newer if path == "/version" else None
    with contextlib.ExitStack() as stack:
        if joiner == 0:
            hosts.kill(0)
            shutil.rmtree(hosts.folders(0)[1])
            hosts.start(0)
        else:
            stack.callback(stack.enter_context(hosts.spawn("cluster", "replace", "n0", "n3")).kill)
        wait_until(lambda: "install etcd 3.99" in hosts.log(joiner) or members() != before, "its decision")
        assert members() == before
        del hosts.answer
        wait_until(lambda: members() - before, "the new member")
        hosts.await_healthy()
        assert len(members()) == 3


class OnlyNewerMembersLeft(Exception):
    """They may then agree on their own version, which the one that is joining cannot run."""


@pytest.mark.xfail(reason="see docs/known-issues.md", raises=OnlyNewerMembersLeft, strict=True)
def test_the_last_old_member_stays_until_its_old_successor_is_listed(hosts):
    changes = []

    def answer(path, _):
        if path.endswith(("member/add", "member/remove")):
            changes.append(path)
        return (200, {"etcdserver": "3.99.1", "etcdcluster": "3.4.0"}) if path == "/version" else None

    hosts.answer = answer
    with contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(hosts.spawn("cluster", "replace", "n0", "n3")).kill)
        wait_until(lambda: changes or "install etcd 3.99" in hosts.log(3), "its decision", timeout=90)
    if changes and changes[0].endswith("remove"):
        raise OnlyNewerMembersLeft
