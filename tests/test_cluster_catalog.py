"""The catalogue and etcd on real processes, while machines go back in time or etcd refuses to run."""

import json
import os
import shutil
import subprocess

import pytest
from cluster_fixture import Hosts, run, wait_until

KEYS = b"a\nb\n"


def commit(hosts, table):
    hosts.run("submit", table, "-", "--mirror", "before-commit", stdin=KEYS)


def back_up(hosts, machine):
    """Returns the function that restores it into the same files, which leaves no trace."""
    backup = hosts.folder / f"backup-{machine}"
    backup.mkdir()
    folders = hosts.folders(machine)
    hosts.kill(machine)
    subprocess.run(["cp", "-a", *folders, backup], check=True)
    hosts.start(machine)

    def restore():
        for folder in folders:
            subprocess.run(["cp", "-a", f"{backup / folder.name}/.", folder], check=True)

    return restore


def await_waiting(hosts, absent):
    """Until a node says for whom it waits. No node may lead before that."""

    def says_so():
        assert hosts.status()["leader"] is None
        return any(f"--without n{absent}" in hosts.log(machine) for machine in hosts.processes)

    wait_until(says_so, "the cluster to name the absent keeper")


def roll_back_beside_a_lagging_machine(hosts):
    """The last etcd machine misses a commit, machine 0 forgets it, and machine 1 stays down."""
    everyone = list(hosts.processes)
    restore = back_up(hosts, 0)
    hosts.await_healthy()
    hosts.kill(int(hosts.status()["etcd"][2]["machine"][1:]))
    commit(hosts, "t")
    hosts.kill(*hosts.processes)
    restore()
    hosts.start(*(machine for machine in everyone if machine != 1))


def expect_whole_once_all_are_back(hosts):
    hosts.start(1)
    wait_until(lambda: "etcd_rejoining" in hosts.log(1), "the member with the lost entries to rejoin", 60)
    hosts.await_healthy()
    assert hosts.run("cat", "t").stdout == KEYS
    assert (hosts.folders(1)[1] / "member.old" / "wal").is_dir()
    hosts.kill(0)
    commit(hosts, "u")


@pytest.mark.parametrize("machines", [4, 5])
def test_a_commit_outlives_a_machine_that_goes_back_in_time(make_hosts, machines):
    hosts = make_hosts(machines)
    roll_back_beside_a_lagging_machine(hosts)
    assert [table["name"] for table in json.loads(hosts.run("ls", "--json").stdout)["tables"]] == ["t"]
    expect_whole_once_all_are_back(hosts)


def test_three_machines_wait_rather_than_forget_a_commit(make_hosts):
    hosts = make_hosts(3)
    roll_back_beside_a_lagging_machine(hosts)
    await_waiting(hosts, absent=1)
    expect_whole_once_all_are_back(hosts)


@pytest.mark.parametrize("lost_role", ["leader", "follower"])
def test_three_machines_that_lost_one_go_on_and_restart(make_hosts, lost_role):
    hosts = make_hosts(3)
    lost = (int(hosts.status()["leader"][1:]) + (lost_role == "follower")) % 3
    hosts.destroy(lost)
    commit(hosts, "t")
    left = list(hosts.processes)
    hosts.kill(*left)
    hosts.start(*left)
    assert hosts.run("cat", "t").stdout == KEYS

    hosts.start(lost)
    hosts.await_healthy()
    wait_until(lambda: any("needs most of" in hosts.log(machine) for machine in left), "the third to count")
    hosts.kill(left[0])
    commit(hosts, "u")


def test_after_a_blackout_three_machines_need_to_be_told_that_one_is_gone(make_hosts):
    hosts = make_hosts(3)
    commit(hosts, "t")
    hosts.kill(0, 1, 2)
    hosts.destroy(1)
    hosts.start(0, 2)
    await_waiting(hosts, absent=1)
    with hosts.spawn("ls") as waiting:
        advice = next(line for line in waiting.stderr if b"recover --without n1" in line)
        assert advice.startswith(b"waiting for a leader") and b"on n1: start it" in advice
        waiting.kill()
    assert b"n2 is running" in hosts.run("cluster", "recover", "--without", "n2", check=False).stderr
    assert b"cannot prove" in hosts.run("cluster", "recover", "--without", "n1", check=False).stderr
    hosts.run("cluster", "recover", "--without", "n1", "--accept-loss")
    assert hosts.run("cat", "t").stdout == KEYS


def test_after_a_blackout_four_machines_serve_without_one(make_hosts):
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.kill(0, 1, 2, 3)
    hosts.destroy(1)
    hosts.start(0, 2, 3)
    assert hosts.run("cat", "t").stdout == KEYS


def lose_two_of_four(hosts):
    commit(hosts, "t")
    hosts.destroy(3)
    wait_until(lambda: hosts.status()["nodes"][3]["state"] == "down" and hosts.status()["leader"], "the loss")
    hosts.run("cluster", "drain", "n3")
    hosts.destroy(0)
    wait_until(lambda: "--without n0,n3" in hosts.log(1) + hosts.log(2), "the advice")
    assert hosts.status()["leader"] is None
    hosts.run("cluster", "recover", "--without", "n0,n3")
    assert hosts.run("cat", "t").stdout == KEYS
    commit(hosts, "u")


def test_two_of_four_machines_serve_once_told_and_are_made_four_again(make_hosts):
    hosts = make_hosts(4)
    lose_two_of_four(hosts)
    hosts.kill(1, 2)
    hosts.start(1, 2)
    assert hosts.run("cat", "u").stdout == KEYS
    for new in (4, 5):
        hosts.run("cluster", "add", hosts.host(new))
        hosts.start(new)
        hosts.await_healthy()
    for old in ("n0", "n3"):
        hosts.run("cluster", "replace", old)
    hosts.kill(1)
    commit(hosts, "v")


def test_keepers_that_were_given_up_and_return_are_needed_again(make_hosts):
    hosts = make_hosts(4)
    lose_two_of_four(hosts)
    hosts.start(0, 3)
    hosts.await_healthy()
    wait_until(lambda: "needs most of" in hosts.log(1) + hosts.log(2), "them to count")
    before = [hosts.log(machine).count("--without n0,n3") for machine in (1, 2)]
    hosts.kill(0, 3)
    wait_until(lambda: [hosts.log(one).count("--without n0,n3") for one in (1, 2)] != before, "the advice")
    assert hosts.status()["leader"] is None


def etcd_wrapper(folder, script):
    """The environment in which `etcd` is this shell script. $ETCD is the real one."""
    (folder / "bin").mkdir()
    (folder / "bin" / "etcd").write_text(f"#!/bin/sh\nETCD={shutil.which('etcd')}\n{script}\n")
    (folder / "bin" / "etcd").chmod(0o755)
    return {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}"}


REFUSE_A_FLAG = '[ "$1" = --name=m0 ] && [ -e {switch} ] && set -- --no-such-flag; exec $ETCD "$@"'


def test_an_etcd_that_exits_keeps_its_files(make_hosts, tmp_path):
    switch = tmp_path / "broken"
    hosts = make_hosts(3, env=etcd_wrapper(tmp_path, REFUSE_A_FLAG.format(switch=switch)))
    hosts.kill(0)
    folder = hosts.folders(0)[1]
    before = {path: path.stat().st_mtime_ns for path in folder.rglob("*")}
    switch.touch()
    hosts.start(0)
    wait_until(lambda: hosts.log(0).count("etcd_exited") >= 3, "three failed starts")
    assert {path: path.stat().st_mtime_ns for path in folder.rglob("*")} == before
    switch.unlink()
    hosts.await_healthy()
    assert "etcd_rejoining" not in hosts.log(0)


def test_up_passes_on_why_etcd_does_not_start(cluster, tmp_path):
    cluster.down()
    cluster.env |= etcd_wrapper(tmp_path, REFUSE_A_FLAG.format(switch=tmp_path))
    done = cluster.run("cluster", "up", "--dir", cluster.folder, check=False)
    assert done.returncode == 1
    assert b"no-such-flag" in done.stderr
    assert (cluster.dir("etcd-m0") / "joined").exists()


@pytest.mark.parametrize("name", ["wal/*.wal", "snap/db"])
def test_a_member_whose_files_are_damaged_rejoins_and_keeps_them(make_hosts, name):
    hosts = make_hosts(3)
    hosts.kill(0)
    folder = hosts.folders(0)[1]
    (damaged,) = (folder / "member").glob(name)
    with damaged.open("r+b") as file:
        # In the log's first entry, or in both of the database's meta pages.
        for offset in [file.read(4096).index(b"https://")] if "wal" in name else [20, 4096 + 20]:
            file.seek(offset)
            file.write(b"\x01")
    hosts.start(0)
    hosts.await_healthy()
    assert (folder / "member.old" / damaged.relative_to(folder / "member")).exists()


def test_a_member_that_returns_under_an_id_that_was_removed_rejoins(make_hosts):
    hosts = make_hosts(3)
    restore = back_up(hosts, 0)
    hosts.kill(0)
    shutil.rmtree(hosts.folders(0)[1] / "member")
    mark = hosts.folders(0)[1] / "joined"
    os.link(mark, hosts.folder / "mark")
    hosts.start(0)
    hosts.await_healthy()
    hosts.kill(0)
    shutil.rmtree(hosts.folders(0)[1] / "member")
    os.replace(hosts.folder / "mark", mark)
    restore()
    hosts.start(0)
    hosts.await_healthy()
    assert "no longer in etcd's member list" in hosts.log(0)


@pytest.mark.parametrize(("version", "experimental"), [("3.5.16", True), ("3.6.4", False), ("3.7.0", False)])
def test_etcd_gets_the_flags_of_its_version(tmp_path, version, experimental):
    flags = tmp_path / "flags"
    script = f'[ "$1" = --version ] && echo "etcd Version: {version}" || echo "$@" >>{flags}'
    with Hosts(tmp_path, 3, env=etcd_wrapper(tmp_path, script)) as hosts:
        hosts.start(0, 1, 2)
        given = wait_until(lambda: flags.exists() and flags.read_text(), "etcd to be started")
    assert "peer-skip-client-san-verification" in given
    assert ("--experimental" in given) == experimental


def test_an_old_etcd_is_refused_by_name(tmp_path):
    env = etcd_wrapper(tmp_path, "echo 'etcd Version: 3.3.25'")
    done = run("cluster", "up", "--dir", tmp_path / "c", "--nodes", 3, env=env, check=False)
    assert b"3.3.25" in done.stderr
    assert b"install etcd 3.4" in done.stderr
