"""What an operator does when machines are gone for good, and what the cluster then says."""

import base64
import http.client
import json
import os
import re
import signal
import ssl
import time
from pathlib import Path

import pytest
from cluster_fixture import wait_until
from http_client import Api
from placed_input import deal, place
from sorted_keys import job_of, read, submit, urls
from test_cluster_catalog import KEYS, await_waiting, back_up, commit, etcd_wrapper
from test_http import scrape


def call_etcd(cluster, member, method, request):
    """Returns the status and the answer."""
    config = json.loads(cluster.file.read_text())
    secrets = cluster.file.parent / config["secrets"]
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    tls.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")
    etcd = http.client.HTTPSConnection(config["etcd"][member]["address"], context=tls, timeout=30)
    etcd.request("POST", f"/v3/{method}", json.dumps(request))
    response = etcd.getresponse()
    return response.status, json.loads(response.read())


def lose_a_commit(hosts):
    """Machine 2 misses version 2, machine 0 forgets it, and machine 1 is given up. Returns its job."""
    first = job_of(hosts.run("submit", "t", "-", "--mirror", "before-commit", stdin=KEYS))
    restore = back_up(hosts, 0)
    hosts.await_healthy()
    hosts.kill(2)
    lost = job_of(hosts.run("submit", "t", "-", "--mirror", "before-commit", stdin=b"lost\n"))
    for _ in range(2):  # so the disk that is given up has seen more elections
        hosts.kill(0, 1)
        hosts.start(0, 1)
        hosts.run("ls")
    hosts.kill(0, 1)
    restore()
    hosts.start(0, 2)
    await_waiting(hosts, absent=1)
    said = hosts.run("cluster", "recover", "--without", "n1", "--accept-loss").stderr.decode()
    assert f"t: version 1, by job {first}" in said and "Any later commit" in said
    assert len(call_etcd(hosts, 0, "cluster/member/list", {})[1]["members"]) == 2
    return lost


@pytest.mark.parametrize("replaced", [False, True])
def test_recover_says_what_it_has_and_a_disk_with_more_is_kept(make_hosts, replaced):
    hosts = make_hosts(3)
    lost = lose_a_commit(hosts)
    folder = hosts.folders(1)[0]
    records = (folder / "catalog" / "records").read_bytes()
    files = {path.relative_to(folder): path.read_bytes() for path in folder.glob("data/*/segment-*")}
    assert lost in (jobs := {path.parent.name for path in files}) and len(jobs) == 2
    hosts.run("submit", "t", "-", "--keep", 1, "--from-scratch", stdin=b"new\n")  # drops version 1
    if replaced:
        hosts.run("cluster", "add", hosts.host(3))
        hosts.start(3)
        hosts.await_healthy()
        hosts.run("cluster", "replace", "n1")
    hosts.start(1)
    hosts.await_healthy()
    wait_until(lambda: not all((folder / path).exists() for path in files), "the leader to delete files")
    kept = Path(wait_until(lambda: hosts.status()["nodes"][1]["later_records"], "the report"))
    assert hosts.run("cat", "t").stdout == b"new\n"
    assert [node["later_records"] for node in hosts.status()["nodes"]][::2] == [None, None]
    assert b"n1 came back with records" in hosts.run("cluster", "status").stderr
    (kept,) = kept.iterdir()
    assert (kept / "catalog" / "records").read_bytes() == records
    assert files == {path: (kept / path).read_bytes() for path in files}


def test_a_member_that_returns_with_a_log_that_the_others_cannot_follow(make_hosts):
    """It has seen more elections than they, who have forgotten them or missed them, so it wins the next."""
    hosts = make_hosts(6)
    restored, returning, lagging = (int(member["machine"][1:]) for member in hosts.status()["etcd"])
    restore = back_up(hosts, restored)
    hosts.await_healthy()
    hosts.kill(lagging)
    for night in range(3):
        hosts.kill(restored, returning)
        hosts.start(restored, returning)
        commit(hosts, f"t{night}")
    hosts.kill(*hosts.processes)
    restore()
    hosts.start(*(machine for machine in range(6) if machine != returning))
    commit(hosts, "u")
    hosts.start(returning)
    wait_until(lambda: re.search("etcd_(stepping_aside|rejoining)", hosts.log(returning)), "it to yield", 60)
    commit(hosts, "v")
    assert hosts.run("cat", "t2").stdout == hosts.run("cat", "u").stdout == KEYS


def test_a_disk_that_was_given_up_and_has_nothing_more_is_not_reported(make_hosts):
    hosts = make_hosts(3)
    commit(hosts, "t")
    hosts.kill(0, 1, 2)
    hosts.start(0, 2)
    await_waiting(hosts, absent=1)
    hosts.run("cluster", "recover", "--without", "n1", "--accept-loss")
    hosts.start(1)
    hosts.await_healthy()
    assert hosts.status()["nodes"][1]["later_records"] is None


@pytest.mark.parametrize(
    "machines, words", [(7, ["recover", "--without"]), (7, ["replace"]), (4, ["recover", "--without"])]
)
def test_a_blackout_in_mid_replacement_that_destroys_another_member(make_hosts, tmp_path, machines, words):
    """The new member has removed the old one, and has yet to start. Of four, only the old one is free."""
    switch = tmp_path / "stalled"
    script = f'case "$*" in *state=existing*) [ -e {switch} ] && exec sleep 60;; esac; exec $ETCD "$@"'
    hosts = make_hosts(machines, env=etcd_wrapper(tmp_path, script))
    commit(hosts, "t")
    old, destroyed, _ = (int(member["machine"][1:]) for member in hosts.status()["etcd"])
    switch.touch()

    def has_been_added():
        _, answer = call_etcd(hosts, 1, "cluster/member/list", {})
        return any("name" not in entry for entry in answer.get("members", []))

    with hosts.spawn("cluster", "replace", f"n{old}", f"n{machines - 1}") as replacing:
        try:
            wait_until(has_been_added, "the new member's entry")
            hosts.kill(*range(machines))
        finally:
            replacing.kill()
    switch.unlink()
    hosts.destroy(destroyed)
    hosts.start(*(machine for machine in range(machines) if machine != destroyed))
    assert b"cluster recover --without" in hosts.run("cluster", "status").stderr
    hosts.run("cluster", *words, f"n{destroyed}")
    assert hosts.run("cat", "t").stdout == KEYS
    commit(hosts, "u")
    hosts.await_healthy()
    assert [member["state"] for member in hosts.status()["etcd"]] == ["up"] * 3


def test_a_node_that_returns_to_a_leader_that_it_never_knew_fetches_the_file(make_hosts):
    hosts = make_hosts(5)
    hosts.kill(4)
    hosts.run("cluster", "add", hosts.host(5))
    hosts.start(5)

    def new_node_leads():
        hosts.await_healthy()
        if (leader := int(wait_until(lambda: hosts.status()["leader"], "a leader")[1:])) == 5:
            return True
        hosts.processes[leader].send_signal(signal.SIGTERM)
        hosts.processes.pop(leader).wait()
        hosts.start(leader)
        return False

    wait_until(new_node_leads, "the lead to pass to the new node", timeout=300)
    hosts.start(4)
    hosts.await_healthy()
    assert hosts.file_of(4).read_text() == hosts.file.read_text()


def test_two_of_three_members_of_a_local_cluster_are_lost(make_cluster):
    cluster = make_cluster(nodes=7)
    commit(cluster, "t")
    gone = [member["machine"][1:] for member in cluster.status()["etcd"][:2]]
    cluster.destroy(*(name for machine in gone for name in (f"n{machine}", f"etcd-m{machine}")))
    said = cluster.run("cluster", "recover", "--without", ", ".join(f"n{machine}" for machine in gone)).stderr
    assert b"t: version 1" in said
    commit(cluster, "u")


def test_a_full_etcd_is_shrunk_and_takes_writes_again(make_hosts, tmp_path):
    hosts = make_hosts(3, env=etcd_wrapper(tmp_path, 'exec $ETCD "$@" --quota-backend-bytes=8000000'))
    history = {"key": "eA==", "value": base64.b64encode(os.urandom(500_000)).decode()}
    wait_until(lambda: call_etcd(hosts, 0, "kv/put", history)[0] == 429, "etcd to run out of space")
    assert call_etcd(hosts, 0, "maintenance/alarm", {"action": "GET"})[1]["alarms"]
    commit(hosts, "t")
    assert "alarms" not in call_etcd(hosts, 0, "maintenance/alarm", {"action": "GET"})[1]
    assert int(call_etcd(hosts, 0, "maintenance/status", {})[1]["dbSize"]) < 4_000_000


@pytest.mark.parametrize("is_gone", [False, True])
def test_a_retired_node_is_neither_waited_for_nor_counted_as_dead(make_cluster, is_gone):
    cluster = make_cluster(nodes=5)
    shares = deal(urls(1000), 5)
    pattern = place(cluster, "keys", shares)
    if is_gone:
        cluster.kill("n4")
    said = cluster.run("cluster", "drain", "n4", "--retire").stderr
    assert b"leaves out its files" in said
    if not is_gone:
        cluster.kill("n4")
    wait_until(lambda: ("prefixsort_node_up", "n4") not in scrape(Api(cluster)), "its metrics to end")
    assert [scrape(Api(cluster))["prefixsort_node_drained", name] for name in ["n3", "n4"]] == [0, 1]

    words = ["--local", pattern, "--patience=5s", "--request-id=once"]
    assert submit(cluster, "t", *words)["job"] == submit(cluster, "t", *words)["job"]
    assert read(cluster, "t") == sorted(sum(shares[:4], []))
    cluster.run("load", "d", "--local", pattern, "--nodes", "^n0")
    submit(cluster, "t", "--dataset", "d")
    assert read(cluster, "t") == sorted(sum(shares[1:4], []))

    cluster.up()
    submit(cluster, "t", "--local", pattern, "--nodes", "n0,n4")
    assert read(cluster, "t") == sorted(shares[0] + shares[4])
    cluster.run("cluster", "drain", "--undo", "n4")
    submit(cluster, "t", "--local", pattern)
    assert read(cluster, "t") == sorted(sum(shares, []))


def test_the_advice_to_recover_ends_once_a_leader_has_served(make_hosts):
    hosts = make_hosts(3)
    commit(hosts, "t")
    hosts.kill(0, 1, 2)
    hosts.start(0, 2)
    await_waiting(hosts, absent=1)
    wait_until(lambda: all("cannot_lead" in hosts.log(machine) for machine in (0, 2)), "both to try to lead")
    hosts.run("cluster", "recover", "--without", "n1", "--accept-loss")
    commit(hosts, "u")
    hosts.kill(int(hosts.status()["leader"][1:]))  # etcd now has no quorum
    with hosts.spawn("ls") as listing:
        time.sleep(5)
        listing.kill()
        assert b"latest records" not in listing.stderr.read()
