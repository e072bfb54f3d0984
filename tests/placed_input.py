"""Jobs on input that is placed on chosen nodes, with every answer checked from outside the product."""

import json
import os
import subprocess

from sorted_keys import as_lines, distinguishing_prefix_sum, job_of

OVERHEAD_BYTES = 256 << 10


def random_bytes(rng, count):
    return rng.randbytes(count).replace(b"\n", b"\0")


def deal(keys, nodes):
    return [keys[node::nodes] for node in range(nodes)]


def place(cluster, name, shares):
    """Gives each node a file of its keys. Returns the pattern for --local."""
    for node, keys in enumerate(shares):
        (cluster.inputs / f"{name}-n{node}").write_bytes(as_lines(keys))
    return cluster.inputs / f"{name}-{{node}}"


def report_of(cluster, job):
    return json.loads(cluster.run("job", "report", job).stdout)


def gnu_sort(keys):
    environment = os.environ | {"LC_ALL": "C"}
    return subprocess.run(
        ["sort"], input=as_lines(keys), env=environment, capture_output=True, check=True
    ).stdout


def check_answer(cluster, table, report, keys):
    """The table, D and the bound on sorting bytes."""
    same = cluster.run("cat", table).stdout == gnu_sort(keys)
    assert same, "the table differs from GNU sort's output"
    prefix_sum = distinguishing_prefix_sum(keys)
    assert report["distinguishing_prefix_sum"] == prefix_sum
    assert report["crash_free"]
    assert report["bytes"]["sort"] <= report["sort_bound"] == 2 * prefix_sum + OVERHEAD_BYTES * cluster.nodes


def sort_placed(cluster, name, shares, *options):
    """Sorts each node's keys into a table that is never mirrored, and returns the checked report."""
    done = cluster.run("submit", name, "--local", place(cluster, name, shares), "--mirror", "never", *options)
    report = report_of(cluster, job_of(done))
    check_answer(cluster, name, report, [key for keys in shares for key in keys])
    return report


def turn_on_tls(cluster):
    """Restarts the nodes, which also closes their connections."""
    cluster.file.write_text(json.dumps(json.loads(cluster.file.read_text()) | {"tls": True}))
    cluster.restart(*(f"n{node}" for node in range(cluster.nodes)))
