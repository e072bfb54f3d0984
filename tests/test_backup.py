"""The steps of docs/backup.md, with the commands that the page itself gives."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster_fixture import Hosts, wait_until

PAGE = (Path(__file__).parent.parent / "docs" / "backup.md").read_text()
MACHINES = range(4)
FIRST = [b"org,host%d)/%05d\n" % (host, page) for host in range(4) for page in range(500)]
SECOND = sorted(FIRST + [b"org,host1)/added\n"])


def follow(section, hosts, backups):
    """Runs the section's `tar` and `rm` lines on every host."""
    text = PAGE.split(f"## {section}\n")[1].split("\n## ")[0]
    script = "\n".join(re.findall(r"^ {4,}((?:tar|rm) .*)", text, re.MULTILINE))
    assert "tar" in script
    for machine in MACHINES:
        own = script.replace("etcd-*", f"etcd-m{machine}").replace("n0", f"n{machine}")
        own = own.replace("/backup", str(backups)).replace("/var/lib/prefixsort", str(hosts.folder / "data"))
        subprocess.run(["sh", "-ec", own], check=True)


def stop(hosts):
    for process in hosts.processes.values():
        process.terminate()
    for process in hosts.processes.values():
        process.wait()
    hosts.processes.clear()


@pytest.mark.parametrize("place", ["same hosts", "new hosts"])
def test_a_backup_restores_every_table_version_dataset_and_takedown(make_hosts, tmp_path, place):
    hosts = make_hosts(len(MACHINES))
    for keys in (FIRST, SECOND):
        hosts.run("submit", "t", "-", stdin=b"".join(keys))
    hosts.run("load", "d", "-", stdin=b"b\na\n")
    hosts.run("takedown", "add", "t", "--prefix", "org,host3)")
    stop(hosts)
    (backups := tmp_path / "backups").mkdir()
    follow("Back up a whole cluster", hosts, backups)

    hosts.start(*MACHINES)
    hosts.run("submit", "later", "-", stdin=b"x\n")
    hosts.run("rm", "t")
    stop(hosts)
    if place == "new hosts":
        shutil.rmtree(hosts.folder / "data")
        (tmp_path / "new").mkdir()
        hosts = Hosts(tmp_path / "new", len(MACHINES))
    with hosts:
        hosts.start(*MACHINES)  # new hosts may have been tried out
        hosts.await_healthy()
        stop(hosts)
        follow("Restore a whole cluster", hosts, backups)
        hosts.start(*MACHINES)
        hosts.await_healthy()

        def tables():
            return json.loads(hosts.run("ls", "--json").stdout)["tables"]

        assert [table["name"] for table in tables()] == ["t"]
        assert hosts.run("cat", "t").stdout == b"".join(SECOND[:-500])
        assert hosts.run("cat", "t@1").stdout == b"".join(FIRST[:-500])
        wait_until(lambda: b"mirrored" in hosts.run("ls").stdout, "the mirror")
        hosts.run("verify", "t")
        assert not any(node["later_records"] for node in hosts.status()["nodes"])
        hosts.destroy(0)
        hosts.run("submit", "again", "--dataset", "d")
        assert hosts.run("cat", "again").stdout == b"a\nb\n"


def test_a_job_goes_on_after_the_backup_and_a_node_without_one_is_repaired(make_hosts, tmp_path):
    hosts = make_hosts(len(MACHINES))
    hosts.run("submit", "t", "-", "--mirror", "before-commit", "--part-size", "4K", stdin=b"".join(FIRST))
    hosts.run("load", "d", "-", stdin=b"".join(reversed(SECOND)))
    # An open upload keeps the job from ending before the stop.
    upload = hosts.spawn("submit", "u", stdin=subprocess.PIPE)
    ahead = upload.stderr.readline().split()[1].decode()
    job = hosts.run("submit", "u", "--dataset", "d", "--detach").stdout.decode().strip()
    stop(hosts)
    upload.kill()
    upload.wait()
    (backups := tmp_path / "backups").mkdir()
    follow("Back up a whole cluster", hosts, backups)
    hosts.start(*MACHINES)
    hosts.run("job", "cancel", ahead, check=False)
    hosts.run("job", "wait", job)
    assert hosts.run("cat", "u").stdout == b"".join(SECOND)

    stop(hosts)
    follow("Restore a whole cluster", hosts, backups)
    hosts.destroy(3)
    hosts.start(*MACHINES)
    hosts.await_healthy()
    wait_until(lambda: hosts.run("verify", "t", check=False).returncode == 0, "the table to be read", 60)
    wait_until(lambda: re.search(rb"^t .*mirrored", hosts.run("ls").stdout, re.MULTILINE), "the repair", 60)
    hosts.destroy(0)
    assert hosts.run("cat", "t").stdout == b"".join(FIRST)


def test_status_says_if_new_hosts_have_too_little_memory_for_a_backup(make_hosts, tmp_path):
    hosts = make_hosts(len(MACHINES), memory="2G")
    (tmp_path / "hidden").write_bytes(b"".join(b"%d/%s\n" % (n, b"x" * 1000) for n in range(8000)))
    hosts.run("submit", "t", "-", stdin=b"a\n")
    hosts.run("takedown", "add", "t", "--keys", tmp_path / "hidden")
    assert b"memory_bytes" not in hosts.run("cluster", "status").stderr
    stop(hosts)
    follow("Back up a whole cluster", hosts, tmp_path)
    (tmp_path / "new" / "data").mkdir(parents=True)
    with Hosts(tmp_path / "new", len(MACHINES), memory="64M") as hosts:
        follow("Restore a whole cluster", hosts, tmp_path)
        hosts.start(*MACHINES)
        hosts.await_healthy()
        assert b"need a memory_bytes of at least" in hosts.run("cluster", "status").stderr
