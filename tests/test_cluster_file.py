"""Copies of the cluster's folder that are stale, edited or used at once, and commands that are cut short."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from cluster_fixture import BINARY, Hosts, is_gone, run, wait_until
from placed_input import place


def copy_of(hosts, name):
    return shutil.copytree(hosts.file.parent, hosts.folder / name) / "cluster.json"


def edit(file, **fields):
    file.write_text(json.dumps(json.loads(file.read_text()) | fields))


def on_hosts(hosts, field):
    return [json.loads(hosts.file_of(machine).read_text())[field] for machine in sorted(hosts.processes)]


def cluster_command(file, *words):
    return run("cluster", *words, "--cluster", file, check=False)


def test_relative_paths_stay_relative_and_a_new_host_gets_one(tmp_path):
    run("cluster", "init", "--dir", tmp_path / "c", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
    file = tmp_path / "c" / "cluster.json"
    written = json.loads(file.read_text())
    (file.parent / "secrets").rename(tmp_path / "secrets")
    paths = {"secrets": "../secrets", "input_roots": ["in", str(file.parent / "x")], "output_roots": ["../o"]}
    edit(file, nodes=[node | {"dir": f"data/{node['name']}"} for node in written["nodes"]], **paths)
    run("cluster", "add", "127.0.0.4", "--cluster", file)
    after = json.loads(file.read_text())
    assert {field: after[field] for field in paths} == paths
    assert [node["dir"] for node in after["nodes"]] == [f"data/n{at}" for at in range(4)]
    assert after["etcd"] == written["etcd"]


def test_an_edit_is_sent_only_on_top_of_the_revision_that_it_was_made_from(make_hosts):
    hosts = make_hosts(4)
    edit(hosts.file, threads=2)
    assert b"Sent" in hosts.run("cluster", "sync").stderr
    late, idle = copy_of(hosts, "late"), copy_of(hosts, "idle")
    edit(late, threads=3)
    edit(hosts.file_of(1), threads=4)
    hosts.run("cluster", "drain", "n3", "--retire")
    revisions = on_hosts(hosts, "revision")

    for file, threads in ((late, 3), (hosts.file_of(1), 4)):
        refused = cluster_command(file, "sync")
        assert refused.returncode == 1 and b"cluster.json.rejected" in refused.stderr
        assert json.loads(file.with_name("cluster.json.rejected").read_text())["threads"] == threads
    for file in (late, idle, idle):
        assert b"Fetched" in cluster_command(file, "sync").stderr
    assert (on_hosts(hosts, "revision"), on_hosts(hosts, "threads")) == (revisions, [2] * 4)

    edit(hosts.file_of(1), threads=4)
    cluster_command(idle, "sync")
    assert b"Sent" in cluster_command(hosts.file_of(1), "sync").stderr
    assert on_hosts(hosts, "threads") == [4] * 4
    assert all(nodes[3]["retired"] for nodes in on_hosts(hosts, "nodes"))


def test_changes_made_without_the_keepers_undo_nothing(make_hosts):
    hosts = make_hosts(4)
    hosts.run("cluster", "drain", "n3", "--retire")
    laptop = copy_of(hosts, "laptop")
    hosts.kill(0, 1, 2, 3)
    for words in (["sync"], ["drain", "--undo", "n3"]):
        assert cluster_command(laptop, *words).returncode == 1
    key = f"{hosts.file.parent}.ca-key.pem"
    for machine in (4, 5, 6):
        run("cluster", "add", hosts.host(machine), "--cluster", laptop, "--authority-key", key)
    hosts.start(0, 1, 2, 3)
    hosts.await_healthy()
    hosts.run("cluster", "drain", "--undo", "n3")
    assert cluster_command(laptop, "sync").returncode == 1
    assert laptop.read_text() == hosts.file.read_text() == hosts.file_of(0).read_text()
    assert [[node["retired"] for node in nodes] for nodes in on_hosts(hosts, "nodes")] == [[False] * 4] * 4


def test_commands_at_once_each_take_effect_once(make_hosts):
    hosts = make_hosts(6)
    key = f"{hosts.file.parent}.ca-key.pem"
    add = [BINARY, "cluster", "add", "--authority-key", key]
    commands = [[*add, hosts.host(at), "--cluster", copy_of(hosts, f"copy{at}")] for at in range(6, 12)]
    assert [process.wait(100) for process in [subprocess.Popen(words) for words in commands]] == [0] * 6
    addresses = sorted(f"{hosts.host(at)}:7400" for at in range(12))
    for nodes in on_hosts(hosts, "nodes"):
        assert sorted(node["address"] for node in nodes) == addresses


def test_a_node_starts_at_an_address_that_was_edited_while_it_was_down(make_hosts):
    hosts = make_hosts(4)
    hosts.kill(3)
    nodes = json.loads(hosts.file.read_text())["nodes"]
    nodes[3]["address"] = f"{hosts.host(3)}:7410"
    edit(hosts.file, nodes=nodes)
    hosts.run("cluster", "sync")
    hosts.start(3)
    wait_until(lambda: hosts.status()["nodes"][3]["state"] == "up", "n3 to be up")


def secrets_of(file):
    return [(file.parent / "secrets" / name).read_text() for name in ("token", "read-only-token", "key.pem")]


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_rotation_that_is_killed_at_each_rename_in_turn_is_finished_by_the_same_command(make_hosts):
    hosts = make_hosts(3)
    calls = "rename,renameat,renameat2"

    def repeat_until_done(*words):
        for number in range(1, 60):
            trace = ["strace", "-o", "/dev/null", "-e", f"inject={calls}:signal=KILL:when={number}"]
            command = [*trace, BINARY, "cluster", *words, "--cluster", hosts.file]
            done = subprocess.run(command, capture_output=True)
            hosts.run("ls")
            if done.returncode >= 0:
                return number, done
        raise AssertionError("it never ends")

    old = copy_of(hosts, "old")
    tries, done = repeat_until_done("rotate")
    assert tries > 3 and done.returncode == 0, done.stderr
    tries, done = repeat_until_done("rotate", "--finish")
    assert tries > 3 and done.returncode == 0, done.stderr
    assert not set(secrets_of(old)) & set(secrets_of(hosts.file))
    assert [secrets_of(hosts.file_of(machine)) for machine in range(3)] == [secrets_of(hosts.file)] * 3
    assert b"secret differs" in cluster_command(old, "sync").stderr
    status = cluster_command(old, "status").stderr
    assert b"secret differs" in status and b"recover" not in status
    hosts.await_healthy()


def test_a_leader_that_cannot_use_its_secrets_says_so_and_gives_way(make_hosts):
    hosts = make_hosts(4)
    leader = hosts.status()["leader"]
    (hosts.file_of(int(leader[1:])).parent / "secrets" / "token").chmod(0o644)
    wait_until(lambda: hosts.status()["leader"] not in (leader, None), "another leader")
    assert "secrets_unreadable" in hosts.log(int(leader[1:]))
    assert b"other users may read" in hosts.run("cluster", "sync", check=False).stderr


def test_a_node_that_was_drained_while_down_is_left_out_only_if_someone_says_so(make_cluster):
    cluster = make_cluster(nodes=5)
    pattern = place(cluster, "keys", [[b"key %d" % node] for node in range(5)])
    cluster.run("submit", "t", "--local", pattern, "--mirror", "before-commit")
    cluster.kill("n4")
    assert b"still need the files of n4" in cluster.run("cluster", "drain", "n4").stderr
    for verb in ("submit", "merge", "load"):
        done = cluster.run(verb, "t", "--local", pattern, "--patience=1s", check=False)
        assert done.returncode == 1 and b"n4" in done.stderr
    cluster.up()
    cluster.run("submit", "t", "--local", pattern)
    assert cluster.run("cat", "t").stdout.count(b"\n") == 5
    cluster.run("submit", "t", "--local", pattern, "--nodes", "^n4")
    cluster.run("cluster", "drain", "n4", "--retire")
    cluster.run("submit", "t", "--local", pattern)
    assert cluster.run("cat", "t").stdout.count(b"\n") == 4


def test_so_is_one_that_an_earlier_release_retired_without_saying_why(make_cluster):
    cluster = make_cluster(nodes=4)
    pattern = place(cluster, "keys", [[b"key %d" % node] for node in range(4)])
    cluster.down()
    settings = json.loads(cluster.file.read_text())
    settings["nodes"][3] |= {"drained": True, "retired": True}
    cluster.file.write_text(json.dumps(settings))
    cluster.up()
    for verb in ("submit", "merge", "load"):
        assert b"drain n3 --undo" in cluster.run(verb, "t", "--local", pattern, check=False).stderr
    cluster.kill("n3")
    for verb in ("submit", "merge", "load"):
        assert b"drain n3 --undo" in cluster.run(verb, "t", "--local", pattern, check=False).stderr
    cluster.run("submit", "t", "--local", pattern, "--nodes", "^n3")
    cluster.run("cluster", "drain", "n3", "--retire")
    cluster.run("submit", "t", "--local", pattern)


@pytest.mark.parametrize("options", [[], ["--retire"]])
def test_a_drain_that_fails_does_not_retire_its_node(make_cluster, options):
    cluster = make_cluster(nodes=6)
    cluster.run("submit", "t", "-", "--mirror", "before-commit", stdin=b"a\n")
    dead = cluster.json("ls", "t", "--json")["parts"][0]["nodes"]
    cluster.pause(*dead)
    cluster.destroy(*dead)
    assert cluster.run("cluster", "drain", dead[0], *options, check=False, timeout=60).returncode == 1
    assert not any(node["retired"] for node in cluster.status()["nodes"])


def test_a_rebuilt_host_takes_over_the_keeper_and_etcd_member_at_its_own_address(make_hosts):
    old, hosts = 1, make_hosts(3)
    hosts.run("submit", "t", "-", "--mirror", "before-commit", stdin=b"a\n")
    hosts.destroy(old)
    hosts.run("cluster", "add", hosts.host(old))
    hosts.start(3)
    wait_until(lambda: hosts.status()["nodes"][3]["state"] == "up" and hosts.status()["leader"], "n3")
    hosts.run("cluster", "drain", f"n{old}")
    for _ in range(2):
        hosts.run("cluster", "replace", f"n{old}")
    status = hosts.status()
    assert [node["keeper"] for node in status["nodes"]] == [machine != old for machine in range(4)]
    assert [member["state"] for member in status["etcd"]] == ["up"] * 3
    hosts.kill((old + 1) % 3)
    assert hosts.run("cat", "t").stdout == b"a\n"


def test_a_folder_that_is_copied_over_another_leaves_none_of_its_tokens_valid(make_hosts, tmp_path):
    hosts = make_hosts(4)
    hosts.run("cluster", "drain", "n3")
    hosts.run("cluster", "rotate")
    laptop = copy_of(hosts, "laptop")
    hosts.kill(3)
    hosts.run("cluster", "replace", "n3")
    hosts.run("cluster", "rotate", "--finish")
    shutil.copytree(hosts.file.parent, hosts.file_of(3).parent, dirs_exist_ok=True)
    hosts.start(3)
    # The leader may not have noticed the kill yet.
    wait_until(lambda: hosts.log(3).count("n3 is serving") == 2, "n3 to start again")
    wait_until(lambda: hosts.status()["nodes"][3]["state"] == "up", "n3 to be up")
    assert not list(hosts.file_of(3).parent.glob("secrets/*.old"))

    other = tmp_path / "other" / "cluster.json"
    run("cluster", "init", "--dir", other.parent, "--hosts", ",".join(map(hosts.host, range(20, 23))))
    for has_record in (False, True):
        copy = shutil.copytree(laptop.parent, tmp_path / f"over-{has_record}") / "cluster.json"
        left_out = shutil.ignore_patterns(*[] if has_record else ["installed"])
        shutil.copytree(other.parent, copy.parent, ignore=left_out, dirs_exist_ok=True)
        assert b"no node answers" in cluster_command(copy, "sync").stderr
        assert (copy.read_text(), secrets_of(copy)) == (other.read_text(), secrets_of(other))
    assert not list(copy.parent.glob("secrets/*.old"))


def test_a_copy_from_before_the_first_edit_only_fetches(tmp_path):
    with Hosts(tmp_path, 3) as hosts:
        laptop = copy_of(hosts, "laptop")
        edit(hosts.file, threads=2)
        hosts.start(0, 1, 2)
        hosts.await_healthy()
        assert b"Fetched" in cluster_command(laptop, "sync").stderr
        assert on_hosts(hosts, "threads") == [2] * 3 and laptop.read_text() == hosts.file.read_text()


def test_a_change_to_a_copy_of_a_running_local_cluster_fails(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4)
    (copy := tmp_path / "copy").mkdir()
    shutil.copy(cluster.file, copy)
    for folder in ("secrets", "run"):
        shutil.copytree(cluster.folder / folder, copy / folder)
    drain = run("cluster", "drain", "n3", "--cluster", copy / "cluster.json", check=False, timeout=40)
    assert drain.returncode == 1 and b"runs from another copy" in drain.stderr


def test_down_stops_nodes_that_have_lost_etcd_and_their_certificate(make_cluster):
    cluster = make_cluster(nodes=3)
    status = cluster.status()
    for member in status["etcd"]:
        os.kill(member["pid"], signal.SIGKILL)
    supervisors = [int(file.read_text().split()[0]) for file in cluster.folder.glob("run/supervisor-*.pid")]
    wait_until(lambda: all(map(is_gone, supervisors)), "etcd to end")
    certificate = cluster.folder / "secrets" / "cert.pem"
    away = certificate.rename(cluster.folder / "away")
    done = cluster.run("cluster", "down", check=False)
    away.rename(certificate)
    assert done.returncode == 0 and all(is_gone(node["pid"]) for node in status["nodes"])


def test_a_stopped_cluster_is_moved_by_an_edit_once_that_is_agreed_on(make_hosts):
    hosts = make_hosts(3)
    hosts.run("submit", "t", "-", "--mirror", "before-commit", stdin=b"a\n")
    hosts.run("cluster", "sync")
    hosts.kill(0, 1, 2)
    nodes = json.loads(hosts.file.read_text())["nodes"]
    for at, node in enumerate(nodes):
        node |= {"address": f"{hosts.host(at + 20)}:7400", "http_address": f"{hosts.host(at + 20)}:7401"}
    for file in [hosts.file, *map(hosts.file_of, range(3))]:
        edit(file, nodes=nodes)
    hosts.start(0, 1, 2)
    assert b"run `prefixsort cluster sync`" in hosts.run("ls", check=False).stderr
    hosts.run("cluster", "sync")
    hosts.await_healthy()
    assert hosts.run("cat", "t").stdout == b"a\n"


def test_a_keeper_that_missed_a_rotation_gets_it_from_one_that_has_no_quorum_without_it(make_hosts):
    hosts = make_hosts(3)
    hosts.kill(2)
    hosts.run("cluster", "rotate")
    hosts.kill(0, 1)
    hosts.start(0, 2)
    wait_until(lambda: secrets_of(hosts.file_of(2)) == secrets_of(hosts.file), "n2 to have the new secrets")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_node_that_is_killed_at_each_rename_of_its_upgrade_keeps_the_file_that_it_ran(make_hosts):
    hosts = make_hosts(3)
    hosts.run("cluster", "drain", "n2", "--undo")
    hosts.kill(0, 1, 2)
    # As a return to 0.6.0 leaves it: a later file than the folder's record, and nothing in the data folder.
    for machine in range(3):
        shutil.rmtree(hosts.folders(machine)[0] / "agreed")
        edit(hosts.file_of(machine), threads=2, revision=9)
    node = [BINARY, "node", "--cluster", hosts.file_of(0), "--name", "n0"]
    for number in (1, 2, 2, 2):
        kill = f"inject=rename,renameat,renameat2:signal=KILL:when={number}"
        subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", kill, "timeout", "-s", "KILL", "5", *node])
    hosts.start(0, 1, 2)
    hosts.await_healthy()
    assert b"Fetched revision 9" in hosts.run("cluster", "sync").stderr
    assert on_hosts(hosts, "threads") == [2] * 3
    assert not list(hosts.folder.glob("config*/cluster.json.unsent"))
