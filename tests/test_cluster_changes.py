"""Changes to a running cluster: racks lost, keepers replaced, hosts added, secrets rotated."""

import contextlib
import http.client
import json
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request

import pytest
from cluster_fixture import BINARY, Hosts, run, wait_until

KEYS = b"a\nb\n"


def commit(cluster, table):
    cluster.run("submit", table, "-", "--mirror", "before-commit", stdin=KEYS)


def listing(cluster):
    return json.loads(cluster.run("ls", "--json").stdout)["tables"]


def tables(cluster):
    return sorted(table["name"] for table in listing(cluster))


def roles(cluster):
    status = cluster.status()
    keepers = {int(node["name"][1:]) for node in status["nodes"] if node["keeper"]}
    return keepers, {int(member["machine"][1:]) for member in status["etcd"]}


@contextlib.contextmanager
def repeating(action):
    """Runs the action again and again meanwhile, and fails if it ever does."""
    over, failures = threading.Event(), []

    def repeat():
        while not over.is_set():
            try:
                action()
            except (AssertionError, OSError) as failure:
                failures.append(failure)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
    assert not failures


@pytest.mark.parametrize("rack", "ABC")
def test_the_catalogue_outlives_a_blackout_and_a_whole_rack(make_hosts, rack):
    racks = "AAABBBCCC"
    hosts = make_hosts(9, racks=racks)
    assert "".join(node["rack"] for node in hosts.status()["nodes"]) == racks
    commit(hosts, "t")
    hosts.kill(*range(9))
    hosts.start(*(machine for machine in range(9) if racks[machine] != rack))
    commit(hosts, "u")
    assert tables(hosts) == ["t", "u"]


def test_a_local_cluster_has_racks_and_replaces_a_lost_member(make_cluster):
    cluster = make_cluster(nodes=8, racks=4)
    assert [node["rack"] for node in cluster.status()["nodes"]] == ["r0", "r1", "r2", "r3"] * 2
    commit(cluster, "t")
    cluster.destroy("n0", "etcd-m0")
    assert b"stops without it" not in cluster.run("cluster", "replace", "n0").stderr
    keepers, members = roles(cluster)
    assert (len(keepers), len(members), 0 in keepers | members) == (6, 3, False)
    cluster.kill(f"etcd-m{min(members)}", *(f"n{keeper}" for keeper in sorted(keepers)[:2]))
    commit(cluster, "u")
    assert tables(cluster) == ["t", "u"]


def test_a_cluster_that_grows_gains_keepers_and_a_drain_moves_them(make_cluster):
    cluster = make_cluster(nodes=3)
    commit(cluster, "t")
    cluster.nodes = 7
    cluster.up()
    assert len(roles(cluster)[0]) == 6
    assert b"may be stopped" in cluster.run("cluster", "drain", "n0").stderr
    keepers, members = roles(cluster)
    assert (keepers, 0 in members) == ({1, 2, 3, 4, 5, 6}, False)
    cluster.destroy("n0", "n1", "n2", "etcd-m1")
    assert tables(cluster) == ["t"]


def add_and_start(hosts, machine):
    hosts.run("cluster", "add", hosts.host(machine))
    hosts.start(machine)
    hosts.await_healthy()


@pytest.mark.parametrize("gone", [True, False], ids=["gone", "running"])
def test_every_machine_is_replaced_in_turn(make_hosts, gone):
    hosts = make_hosts(3)
    commit(hosts, "t")
    with repeating(lambda: hosts.run("cat", "t")):
        for old in range(3):
            if gone:
                hosts.destroy(old)
            add_and_start(hosts, old + 3)
            hosts.run("cluster", "drain", f"n{old}")
            hosts.run("cluster", "replace", f"n{old}", f"n{old + 3}")
            hosts.destroy(old)
            wait_until(lambda: hosts.run("verify", "t", check=False).returncode == 0, "two copies")
            wait_until(lambda: not listing(hosts)[0]["at_risk"], "the repair")
    assert roles(hosts) == ({3, 4, 5}, {3, 4, 5})
    hosts.kill(3, 4, 5)
    for machine in (3, 4, 5):
        shutil.rmtree(hosts.folders(machine)[1])
    hosts.start(3, 4, 5)
    assert hosts.run("cat", "t").stdout == KEYS


@pytest.mark.parametrize("verb", ["replace", "drain"])
def test_a_dead_keeper_gives_way_to_a_new_host(make_hosts, verb):
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.destroy(1)
    add_and_start(hosts, 4)
    hosts.run("cluster", verb, "n1")
    keepers, members = roles(hosts)
    assert (keepers, 1 in members) == ({0, 2, 3, 4}, False)
    assert b"may stay down" in hosts.run("cluster", "drain", "n1").stderr
    hosts.kill(0)
    assert hosts.run("cat", "t").stdout == KEYS
    hosts.start(0)
    add_and_start(hosts, 5)
    assert roles(hosts)[0] == {0, 2, 3, 4, 5}


def holders(cluster, table):
    return json.loads(cluster.run("ls", table, "--json").stdout)["parts"][0]["nodes"]


def test_the_drain_of_a_dead_node_ends_once_its_copies_are_made_again(make_hosts):
    hosts = make_hosts(4)
    commit(hosts, "t")
    dead, other = holders(hosts, "t")
    hosts.destroy(int(dead[1:]))
    assert f"cluster replace {dead}" in hosts.run("cluster", "drain", dead, timeout=60).stderr.decode()
    assert not listing(hosts)[0]["at_risk"]
    hosts.run("cluster", "replace", dead)
    hosts.destroy(int(other[1:]))
    assert hosts.run("cat", "t").stdout == KEYS


def test_the_drain_of_a_dead_node_names_what_cannot_be_read(make_cluster):
    cluster = make_cluster(nodes=6)
    commit(cluster, "t")
    dead = holders(cluster, "t")
    cluster.pause(*dead)
    cluster.destroy(*dead)
    done = cluster.run("cluster", "drain", dead[0], check=False, timeout=60)
    assert done.returncode == 1
    assert b"table t version 1 cannot be read" in done.stderr
    cluster.run("rm", "t")
    cluster.run("cluster", "drain", dead[0], timeout=60)


def test_a_keeper_that_was_dropped_is_one_again_once_its_drain_is_undone(make_hosts):
    hosts = make_hosts(4)
    hosts.kill(3)
    wait_until(lambda: hosts.status()["nodes"][3]["state"] == "down" and hosts.status()["leader"], "the loss")
    assert b"drain --undo n3" in hosts.run("cluster", "replace", "n3").stderr
    hosts.start(3)
    hosts.run("cluster", "drain", "--undo", "n3")
    hosts.await_healthy()
    assert roles(hosts)[0] == {0, 1, 2, 3}


def test_a_replaced_machine_that_returns_with_its_old_file_changes_nothing(make_hosts):
    hosts = make_hosts(7)
    hosts.kill(0)
    hosts.run("cluster", "replace", "n0", "n6")
    commit(hosts, "t")
    # With no node beside it, the member never gets the new file.
    stale = hosts.file_of(0)
    etcd = hosts.folder / "etcd.log"
    words = [str(BINARY), "etcd", "--cluster", str(stale), "--machine", "m0"]
    with etcd.open("w") as log, subprocess.Popen(words, stderr=log) as member:
        try:
            wait_until(lambda: "waiting for the new one" in etcd.read_text(), "the old member to be refused")
        finally:
            member.kill()
    hosts.start(0)
    wait_until(lambda: stale.read_text() == hosts.file.read_text(), "the old host to fetch the file")
    hosts.await_healthy()
    assert roles(hosts) == ({1, 2, 3, 4, 5, 6}, {2, 4, 6})
    assert tables(hosts) == ["t"]


def test_replace_refuses_what_would_cost_the_quorum(make_hosts):
    hosts = make_hosts(7)
    before = hosts.file.read_text()
    hosts.kill(2, 6)
    wait_until(lambda: hosts.status()["nodes"][6]["state"] == "down" and hosts.status()["leader"], "the loss")
    for words, message in [
        (["n0", "n1"], "member of m2 is down"),
        (["n2", "n6"], "n6 is down"),
        (["n6"], "no keeper and no etcd member"),
        (["n1", "n1"], "on one machine"),
        (["n1"], "no running machine is free"),
    ]:
        assert message in hosts.run("cluster", "replace", *words, check=False).stderr.decode()
    assert hosts.file.read_text() == before


def test_a_new_host_needs_no_copying_to_the_others(make_hosts):
    hosts = make_hosts(4)
    outdated = shutil.copytree(hosts.file.parent, hosts.folder / "laptop") / "cluster.json"
    hosts.kill(3)
    assert b"Not running: n3." in hosts.run("cluster", "add", hosts.host(4)).stderr
    hosts.start(3, 4)
    hosts.await_healthy()
    for name in ("cluster.json", "secrets/cert.pem"):
        files = [hosts.file_of(machine).parent / name for machine in range(5)] + [hosts.file.parent / name]
        wait_until(lambda: len({file.read_text() for file in files}) == 1, "one version")  # noqa: B023

    # An edit of an outdated copy starts from the newest.
    run("cluster", "drain", "n3", "--cluster", outdated)
    assert b"Fetched" in hosts.run("cluster", "sync").stderr
    assert [node["drained"] for node in hosts.status()["nodes"]] == [False, False, False, True, False]


def http_status(hosts, secrets, token, machine=1):
    context = ssl.create_default_context(cafile=secrets / "ca.pem")
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
    headers = {"Authorization": f"Bearer {(secrets / token).read_text().strip()}"}
    request = urllib.request.Request(f"https://{hosts.host(machine)}:7401/v1/tables/t/keys", headers=headers)
    try:
        with urllib.request.build_opener(*handlers).open(request, timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def etcd_accepts(hosts, secrets, machine):
    context = ssl.create_default_context(cafile=hosts.file.parent / "secrets" / "ca.pem")
    context.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")
    with contextlib.suppress(OSError), socket.create_connection((hosts.host(machine), 7402), 5) as plain:
        with context.wrap_socket(plain, server_hostname=hosts.host(machine)) as tls:
            tls.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return b"200 OK" in tls.recv(100)
    return False


def test_secrets_are_rotated_with_no_failed_read_and_the_old_ones_end(tmp_path):
    with Hosts(tmp_path, 4) as hosts:
        hosts.file.write_text(hosts.file.read_text().replace('"tls": false', '"tls": true'))
        hosts.start(0, 1, 2, 3)
        hosts.await_healthy()
        commit(hosts, "t")
        old = shutil.copytree(hosts.file.parent, tmp_path / "old") / "secrets"
        new = hosts.file.parent / "secrets"

        def read_with(secrets):
            run("cat", "t", "--cluster", secrets.parent / "cluster.json")
            assert http_status(hosts, secrets, "read-only-token") == 200

        hosts.kill(3)
        with repeating(lambda: read_with(old)):
            hosts.run("cluster", "rotate")
            assert b"n3 would be locked out" in hosts.run("cluster", "rotate", "--finish", check=False).stderr
            hosts.start(3)
            hosts.await_healthy()
        for name in ("token", "read-only-token", "key.pem", "ca.pem"):
            assert (old / name).read_text() != (new / name).read_text()
        assert all(etcd_accepts(hosts, old, machine) for machine in range(3))

        with repeating(lambda: read_with(new)):
            hosts.run("cluster", "rotate", "--finish")
            for machine in range(3):
                wait_until(lambda: not etcd_accepts(hosts, old, machine), "a restart", 60)  # noqa: B023
            hosts.await_healthy()
            commit(hosts, "u")
        for machine in range(3):
            assert etcd_accepts(hosts, new, machine)
            assert not etcd_accepts(hosts, old, machine)
        assert [http_status(hosts, old, token) for token in ("token", "read-only-token")] == [401, 401]
        assert b"secret differs" in run("ls", "--cluster", old.parent / "cluster.json", check=False).stderr

        hosts.run("cluster", "rotate")
        hosts.kill(0, 1, 2, 3)
        hosts.start(0, 1, 2, 3)
        assert tables(hosts) == ["t", "u"]


def test_once_a_rotation_is_finished_open_connections_of_the_old_secrets_get_nothing(tmp_path):
    def status_on(connection, path, headers):
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=headers)
            (response := connection.getresponse()).read()
            return response.status
        return None

    with Hosts(tmp_path, 3) as hosts:
        hosts.file.write_text(hosts.file.read_text().replace('"tls": false', '"tls": true'))
        hosts.start(0, 1, 2)
        hosts.await_healthy()
        commit(hosts, "t")
        old = shutil.copytree(hosts.file.parent, tmp_path / "old") / "secrets"
        hosts.run("cluster", "rotate")
        hosts.await_healthy()
        context = ssl.create_default_context(cafile=hosts.file.parent / "secrets" / "ca.pem")
        context.load_cert_chain(old / "cert.pem", old / "key.pem")
        token = {"Authorization": f"Bearer {(old / 'token').read_text().strip()}"}
        calls = [
            (http.client.HTTPSConnection(hosts.host(machine), port, timeout=30, context=context), *request)
            for machine in range(3)
            for port, *request in [(7401, "/v1/tables/t/keys", token), (7402, "/version", {})]
        ]
        wait_until(lambda: all(status_on(*call) == 200 for call in calls), "the old secrets to serve")
        hosts.run("cluster", "rotate", "--finish")
        assert 200 not in [status_on(*call) for call in calls]
        assert not any(etcd_accepts(hosts, old, machine) for machine in range(3))


@pytest.mark.timed
@pytest.mark.parametrize("machines", [3, 9])
def test_a_leader_that_is_told_to_stop_hands_over(make_hosts, machines):
    hosts = make_hosts(machines)
    commit(hosts, "t")
    seconds = []
    with repeating(lambda: hosts.run("cat", "t")):
        for _ in range(5):
            leader = int(hosts.status()["leader"][1:])
            start = time.monotonic()
            hosts.processes[leader].terminate()
            assert hosts.processes.pop(leader).wait() == -signal.SIGTERM
            assert tables(hosts) == ["t"]
            seconds.append(time.monotonic() - start)
            hosts.start(leader)
            hosts.await_healthy()
    assert sorted(seconds)[2] < 1, seconds


def test_etcd_leaves_a_crowded_rack_as_the_cluster_grows(make_hosts):
    racks = "AABBCC"
    hosts = make_hosts(3, racks=racks)
    for machine in range(3, 6):
        said = hosts.run("cluster", "add", hosts.host(machine), "--rack", racks[machine]).stderr
        assert (b"stops without it" in said) == (machine < 5)
        hosts.start(machine)
        hosts.await_healthy()
    hosts.kill(0, 1)
    commit(hosts, "t")


def test_a_host_whose_old_file_names_no_running_node_is_sent_the_new_one(make_hosts):
    hosts = make_hosts(3)
    folder = hosts.file_of(0).parent
    backup = shutil.copytree(folder, hosts.folder / "backup")
    for old in (1, 2):
        add_and_start(hosts, old + 2)
        hosts.run("cluster", "drain", f"n{old}")
        hosts.run("cluster", "replace", f"n{old}", f"n{old + 2}")
        hosts.kill(old)
    hosts.await_healthy()
    hosts.kill(0)
    # Nodes that look for a leader pass the file on anyway.
    commit(hosts, "t")
    time.sleep(3)
    shutil.rmtree(folder)
    backup.rename(folder)
    hosts.start(0)
    wait_until(lambda: hosts.file_of(0).read_text() == hosts.file.read_text(), "the new file", timeout=40)
    hosts.await_healthy()


def test_a_node_that_runs_at_its_old_address_stops(make_hosts):
    hosts = make_hosts(4)
    hosts.run("cluster", "sync")
    hosts.file.write_text(hosts.file.read_text().replace(f"{hosts.host(3)}:7400", f"{hosts.host(3)}:7500"))
    hosts.run("cluster", "sync")
    assert hosts.processes[3].wait(40) == -signal.SIGTERM
    assert "address_changed" in hosts.log(3)
    hosts.start(3)
    hosts.await_healthy()


def test_replace_makes_no_dead_node_a_keeper(make_hosts):
    hosts = make_hosts(7)
    hosts.kill(1, 6)
    wait_until(lambda: hosts.status()["nodes"][6]["state"] == "down" and hosts.status()["leader"], "the loss")
    said = hosts.run("cluster", "replace", "n1", check=False, timeout=40).stderr
    assert b"n6 would become a keeper, but is down" in said
    hosts.run("cluster", "drain", "n6")
    hosts.run("cluster", "replace", "n1")
    assert roles(hosts)[0] == {0, 2, 3, 4, 5}


def test_a_dead_member_of_five_on_five_machines_moves_as_advised(tmp_path):
    with Hosts(tmp_path, 5) as hosts:
        config = json.loads(hosts.file.read_text())
        first = json.dumps(config["etcd"][0])
        moved = [first.replace(hosts.host(0), hosts.host(at)).replace('m0"', f'm{at}"') for at in range(5)]
        config["etcd"] = [json.loads(member) for member in moved]
        hosts.file.write_text(json.dumps(config))
        hosts.start(*range(5))
        hosts.await_healthy()
        hosts.destroy(4)
        assert b"for the etcd member of n4: add one" in hosts.run("cluster", "replace", "n4").stderr
        assert b"add a host and run" in hosts.run("cluster", "drain", "n4").stderr
        assert b"drain it" not in hosts.run("cluster", "replace", "n4", check=False).stderr
        add_and_start(hosts, 5)
        hosts.run("cluster", "replace", "n4")
        assert roles(hosts)[1] == {0, 1, 2, 3, 5}


def test_an_edited_host_is_sent_only_with_the_authoritys_key(make_hosts):
    hosts = make_hosts(4)
    key = (hosts.folder / "config.ca-key.pem").rename(hosts.folder / "elsewhere")
    hosts.kill(3)
    hosts.run("cluster", "sync")
    hosts.file.write_text(hosts.file.read_text().replace(hosts.host(3) + ":", hosts.host(9) + ":"))
    assert b"--authority-key" in hosts.run("cluster", "sync", check=False).stderr
    assert hosts.host(9) + ":" not in hosts.file_of(0).read_text()
    hosts.run("cluster", "sync", "--authority-key", key)
    assert hosts.host(9) + ":" in hosts.file_of(0).read_text()
    assert b"Fetched" in hosts.run("cluster", "sync", "--authority-key", key).stderr


def give_new_hosts(hosts, machines):
    config = json.loads(hosts.file.read_text())
    for machine in machines:
        host = hosts.host(machine + 20)
        config["nodes"][machine] |= {"address": f"{host}:7400", "http_address": f"{host}:7401"}
    hosts.file.write_text(json.dumps(config))
    hosts.run("cluster", "sync")


@pytest.mark.parametrize("at_once", [False, True])
def test_etcd_members_follow_their_nodes_to_new_hosts(make_hosts, at_once):
    hosts = make_hosts(4)
    commit(hosts, "before")
    members = sorted(roles(hosts)[1])
    # With most keepers at new addresses, it takes a leader that stays to agree to the edit.
    while at_once and (leader := int(hosts.status()["leader"][1:])) in members:
        hosts.processes[leader].terminate()
        hosts.processes.pop(leader).wait()
        hosts.start(leader)
        hosts.await_healthy()
    for group in [members] if at_once else [[member] for member in members]:
        give_new_hosts(hosts, group)
        for machine in group:
            hosts.processes[machine].wait(40)
            del hosts.processes[machine]
        hosts.start(*group)
        hosts.await_healthy()
    assert [one["address"] for one in hosts.status()["etcd"]] == [
        f"{hosts.host(machine + 20)}:7402" for machine in members
    ]
    hosts.kill(members[0])
    commit(hosts, "after")
    assert tables(hosts) == ["after", "before"]


def test_replace_does_not_wait_for_an_added_keeper_that_is_down(make_hosts):
    hosts = make_hosts(5)
    hosts.run("cluster", "add", hosts.host(5))
    hosts.run("cluster", "add", hosts.host(6))
    hosts.start(6)
    hosts.await_healthy()
    said = hosts.run("cluster", "replace", "n1", check=False, timeout=40).stderr
    assert b"n5 is to become a keeper, but is down" in said
    hosts.run("cluster", "replace", "n5")
    assert roles(hosts)[0] == {0, 1, 2, 3, 4, 6}


def test_hosts_that_are_added_and_then_started_at_once_take_etcd_out_of_one_rack(make_hosts):
    hosts = make_hosts(3, racks="aaa")
    for machine, rack in enumerate("bbcc", 3):
        hosts.run("cluster", "add", hosts.host(machine), "--rack", rack)
    hosts.start(3, 4, 5, 6)
    wait_until(lambda: sorted("aaabbcc"[at] for at in roles(hosts)[1]) == list("abc"), "the moves", 60)
    hosts.await_healthy()
    hosts.kill(0, 1, 2)
    commit(hosts, "after")
