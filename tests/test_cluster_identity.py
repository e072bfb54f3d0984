"""Each catalogue has a founding of its own, and a data folder belongs to one."""

import json
import shutil
from pathlib import Path

import pytest
from cluster_fixture import Hosts, wait_until
from test_cluster_catalog import KEYS, commit


def contents(folder):
    parts = ["founding", "catalog/records", "catalog/promise", "data/*/*"]
    return {path.relative_to(folder): path.read_bytes() for part in parts for path in folder.glob(part)}


def tables(hosts):
    return [table["name"] for table in json.loads(hosts.run("ls", "--json").stdout)["tables"]]


def restart(hosts):
    everyone = list(hosts.processes)
    hosts.kill(*everyone)
    hosts.start(*everyone)
    hosts.await_healthy()


def unmount(hosts, *machines):
    for folder in (folder for machine in machines for folder in hosts.folders(machine)):
        folder.rename(f"{folder}.disk")


def mount(hosts, *machines):
    for machine in machines:
        for disk in (hosts.folder / "data").glob(f"*[nm]{machine}.disk"):
            shutil.rmtree(disk.with_suffix(""), ignore_errors=True)
            disk.rename(disk.with_suffix(""))


def await_log(hosts, words):
    wait_until(lambda: any(words in hosts.log(machine) for machine in hosts.processes), words, 60)


@pytest.fixture
def trial(tmp_path):
    """A stopped cluster that has seen more elections than a new one, and has files on every node."""
    (tmp_path / "trial").mkdir()
    with Hosts(tmp_path / "trial", 4) as hosts:
        hosts.start(*range(4))
        for table in range(30):
            commit(hosts, f"toy{table}")
            if all(any(hosts.folders(machine)[0].glob("data/*/segment-*")) for machine in range(4)):
                break
        restart(hosts)
        restart(hosts)
    return hosts


def test_another_clusters_folder_is_refused_and_left_alone(make_hosts, trial):
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.destroy(3)
    folder = trial.folders(3)[0].rename(hosts.folder / "data" / "n3")
    before = {path: text for path, text in contents(folder).items() if "run-" not in path.name}
    hosts.start(3)
    await_log(hosts, "foreign_folder")
    assert b"n3 belongs to another catalogue" in hosts.run("cluster", "status").stderr
    hosts.kill(*range(4))
    hosts.start(*range(4))
    commit(hosts, "u")
    assert tables(hosts) == ["t", "u"]
    assert before.items() <= contents(folder).items()

    hosts.destroy(3)
    hosts.start(3)
    hosts.await_healthy()


def test_one_stray_folder_among_empty_ones_is_not_served(make_hosts, trial):
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.kill(*range(4))
    unmount(hosts, *range(4))
    trial.folders(3)[0].rename(hosts.folder / "data" / "n3")
    hosts.start(*range(4))
    await_log(hosts, "the data folder of n3 belongs to another catalogue")
    assert hosts.status()["leader"] is None


def test_a_cluster_that_has_served_does_not_begin_again_until_told(make_hosts):
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.kill(*range(4))
    unmount(hosts, *range(4))
    hosts.start(*range(4))
    await_log(hosts, "mount or restore their data folders")
    assert hosts.status()["leader"] is None

    for machine in range(4):
        Path(f"{hosts.file_of(machine)}.served").unlink(missing_ok=True)
    commit(hosts, "other")
    restart(hosts)
    # The disks of the first founding return one at a time, and it serves once they are enough.
    for machine in range(4):
        hosts.kill(machine)
        mount(hosts, machine)
        hosts.start(machine)
        if machine == 0:
            wait_until(lambda: "foreign_folder" in hosts.log(0), "the first disk to be refused", 60)
    restart(hosts)
    assert tables(hosts) == ["t"]
    assert hosts.run("cat", "t").stdout == KEYS


def test_records_that_the_cluster_went_on_without_are_kept(make_hosts):
    """Only the disk that missed a commit is mounted at first, so the cluster goes on from that."""
    hosts = make_hosts(4)
    commit(hosts, "t")
    hosts.kill(3)
    commit(hosts, "later")
    hosts.kill(0, 1, 2)
    records = (hosts.folders(0)[0] / "catalog" / "records").read_bytes()
    unmount(hosts, 0, 1, 2)
    hosts.start(*range(4))
    assert tables(hosts) == ["t"]
    hosts.await_healthy()
    hosts.kill(0)
    (hosts.folder / "data" / "etcd-m0.disk").rename(hosts.folder / "etcd-m0")
    mount(hosts, 0)
    hosts.start(0)
    hosts.await_healthy()
    (kept,) = Path(hosts.status()["nodes"][0]["later_records"]).iterdir()
    assert (kept / "catalog" / "records").read_bytes() == records
