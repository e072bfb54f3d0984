"""`cluster up`, `status` and `down` on real processes, and a table's way through lost disks."""

import contextlib
import json
import shutil
import ssl
import subprocess
import urllib.request
from pathlib import Path

import pytest
from cluster_fixture import BINARY, is_gone, own_network, run, wait_until

ETCD = ["etcd-m0", "etcd-m1", "etcd-m2"]


def processes(status):
    return status["nodes"] + status["etcd"]


def down(cluster):
    return {name for name, state in cluster.states().items() if state == "down"}


def test_status_names_each_process_and_etcd_keeps_strangers_out(shared_cluster):
    status = shared_cluster.status()
    assert {process["state"] for process in processes(status)} == {"up"}
    assert all(Path(process["dir"]).is_dir() for process in processes(status))
    assert {Path(f"/proc/{member['pid']}/comm").read_text() for member in status["etcd"]} == {"etcd\n"}
    assert status["leader"].encode() in shared_cluster.run("cluster", "status").stdout

    secrets = shared_cluster.folder / "secrets"
    context = ssl.create_default_context(cafile=secrets / "ca.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    url = f"https://{status['etcd'][0]['address']}/health"
    with pytest.raises(OSError):
        opener.open(url, timeout=10)
    context.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")
    assert json.load(opener.open(url, timeout=10))["health"] == "true"


def test_up_restarts_only_what_is_missing_and_down_ends_everything(make_cluster):
    cluster = make_cluster(nodes=4, machines=3)
    before = cluster.status()
    assert [node["machine"] for node in before["nodes"]] == ["m0", "m1", "m2", "m0"]
    leader = cluster.leader()
    cluster.destroy(leader, "etcd-m1")
    assert down(cluster) == {leader, "etcd-m1"}

    cluster.nodes = 5
    cluster.up()
    after = cluster.status()
    assert [process["state"] for process in processes(after)] == ["up"] * 8
    pids = {process["address"]: process["pid"] for process in processes(after)}
    assert sum(pids[process["address"]] != process["pid"] for process in processes(before)) == 2

    cluster.pause("n4", "etcd-m2")
    cluster.down()
    assert all(map(is_gone, pids.values()))
    assert len(down(cluster)) == 8


def test_down_spares_a_process_that_took_over_a_pid(cluster):
    cluster.kill("n3")
    pid_file = cluster.folder / "run" / "node-n3.pid"
    with subprocess.Popen(["sleep", "60"]) as stranger:
        pid_file.write_text(f"{stranger.pid}\n{pid_file.read_text().split()[1]}\n")
        assert "n3" in down(cluster)
        cluster.down()
        assert stranger.poll() is None
        stranger.kill()


def test_a_table_outlives_a_paused_leader_and_all_of_etcd(cluster):
    cluster.run("submit", "t", "-", stdin=b"b\na\n")
    first = cluster.leader()
    cluster.pause(first)
    cluster.leader(other_than=first)
    cluster.resume(first)
    cluster.run("submit", "t", "-", stdin=b"d\nc\n")
    epoch = cluster.status()["epoch"]

    cluster.down()
    for member in ETCD:
        shutil.rmtree(cluster.dir(member))
    cluster.up()
    assert cluster.status()["epoch"] > epoch
    assert cluster.run("cat", "t").stdout == b"c\nd\n"


def test_a_drained_node_may_be_destroyed_along_with_one_more(make_cluster):
    cluster = make_cluster(nodes=5)
    keys = b"".join(b"%07d\n" % number for number in range(200_000))
    cluster.run("submit", "t", "-", "--part-size", "64K", "--mirror", "before-commit", stdin=keys)
    fullest = max(cluster.status()["nodes"], key=lambda node: node["stored_bytes"])["name"]
    cluster.run("cluster", "drain", fullest, timeout=60)
    nodes = {node["name"]: node for node in cluster.status()["nodes"]}
    assert (nodes[fullest]["drained"], nodes[fullest]["files"]) == (True, 0)
    cluster.destroy(fullest, max(nodes, key=lambda name: nodes[name]["stored_bytes"]))
    assert cluster.run("cat", "t").stdout == keys


def test_nodes_of_real_hosts_run_etcd_themselves(tmp_path):
    network = own_network()
    hosts = [f"{network}.{host}" for host in (1, 2, 3)]
    run(
        "cluster",
        "init",
        "--dir",
        tmp_path,
        "--hosts",
        ",".join(hosts),
        "--data-dir",
        tmp_path,
        "--memory",
        "64M",
    )
    where = ["--cluster", tmp_path / "cluster.json"]

    def is_ready():
        status = json.loads(run("cluster", "status", "--json", *where).stdout)
        return status["leader"] and all(process["state"] == "up" for process in processes(status))

    with contextlib.ExitStack() as stack:
        children = []
        for name in ("n2", "n0", "n1"):
            node = stack.enter_context(subprocess.Popen([BINARY, "node", "--name", name, *where]))
            stack.callback(node.kill)
            children.append(Path(f"/proc/{node.pid}/task"))
        wait_until(is_ready, "the cluster")
        members = [
            int(pid)
            for tasks in children
            for file in tasks.glob("*/children")
            for pid in file.read_text().split()
        ]
    assert len(members) == 3
    wait_until(lambda: all(map(is_gone, members)), "etcd to die with its node")
