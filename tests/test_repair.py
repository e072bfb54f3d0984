"""All that was confirmed gets a second copy again, whether or not it has a name."""

import shutil
import subprocess

import pytest
from cluster_fixture import wait_until
from sorted_keys import as_lines, read, submit, urls

KEYS = urls(40_000)


def names(cluster):
    return [node["name"] for node in cluster.status()["nodes"]]


def holders_of_chunks(cluster):
    holders: dict = {}
    for name in names(cluster):
        for path in cluster.dir(name).glob("data/*/chunk-*"):
            holders.setdefault((path.parent.name, path.name), []).append(name)
    return holders


@pytest.mark.parametrize("given", ["upload", "list", "removed dataset"])
def test_what_a_waiting_job_was_given_is_repaired(make_cluster, tmp_path, given):
    cluster = make_cluster(nodes=5)
    keys, listed = cluster.inputs / "keys", tmp_path / "listed"
    keys.write_bytes(as_lines(KEYS))
    listed.write_bytes(as_lines(KEYS[:1000]))
    if given == "removed dataset":
        cluster.run("load", "d", keys)
    # An open pipe keeps later jobs on the table waiting.
    with cluster.start("submit", "t", stdin=subprocess.PIPE) as ahead:
        holder = wait_until(lambda: cluster.json("job", "list", "--json")["jobs"], "the first job")[0]["job"]
        inputs = {"upload": [keys], "list": ["--shared", keys, "--remove", listed]}
        words = inputs.get(given, ["--dataset", "d"])
        job = cluster.run("submit", "t", *words, "--detach").stdout.decode().strip()
        if given == "removed dataset":
            cluster.run("rm", "--dataset", "d")
        before = holders_of_chunks(cluster)
        lost, drained = min(before.values())
        cluster.destroy(lost)

        def is_repaired():
            now = holders_of_chunks(cluster)
            return all(len(now.get(chunk, [])) >= 2 for chunk in before)

        wait_until(is_repaired, "second copies")
        cluster.run("cluster", "drain", drained, timeout=60, check=False)
        assert not list(cluster.dir(drained).glob("data/*/chunk-*")) and is_repaired()
        cluster.run("job", "cancel", holder)
        ahead.kill()
    cluster.run("job", "wait", job)
    gone = set(KEYS[:1000] if given == "list" else [])
    assert read(cluster, "t") == sorted(key for key in KEYS if key not in gone)


def test_a_range_is_rebuilt_elsewhere_if_its_recovery_file_is_on_a_node_that_cannot_write(make_cluster):
    cluster = make_cluster(nodes=5)
    submit(cluster, "t", "--mirror", "never", keys=KEYS)
    owner = cluster.json("ls", "t", "--json")["parts"][0]["nodes"][0]
    attempt = next(cluster.dir(owner).glob("data/*/segment-*")).name.split("-")[1]
    recovery_files = f"data/*/spare-{attempt}-*"
    holder = next(name for name in names(cluster) if list(cluster.dir(name).glob(recovery_files)))
    scratch = cluster.dir(holder) / "scratch"
    shutil.rmtree(scratch)
    scratch.touch()
    cluster.destroy(owner)

    def is_safe():
        parts = cluster.json("ls", "t", "--json")["parts"]
        return all(part["nodes"] and owner not in part["nodes"] and not part["at_risk"] for part in parts)

    wait_until(is_safe, "the repair")
    assert read(cluster, "t") == sorted(KEYS)
