"""With the least memory allowed, no node's peak resident size passes it, the leader's included."""

import json
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_fixture import wait_until
from hostile_keys import FAMILIES
from http_client import Api
from placed_input import deal, place, random_bytes, sort_placed
from sorted_keys import as_lines, urls

LIMIT_BYTES = 64 << 20
NODES = 3


def peak_bytes(pid):
    return int(re.findall(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[0]) << 10


def under_stems(rng, stems, count):
    starts = [random_bytes(rng, 4096) for _ in range(stems)]
    return deal([rng.choice(starts) + random_bytes(rng, 12) for _ in range(count)], NODES)


def many_urls(_rng):
    block = urls(50_000)
    return deal([key + b"?page=%d" % page for page in range(40) for key in block], NODES)


def huge_twins(rng):
    """Heads of 1 MiB."""
    stems = [random_bytes(rng, (1 << 20) - 1) for _ in range(30)]
    return [[stem + b"%d" % node for stem in stems] for node in range(NODES)]


def tiny_keys(rng):
    return [
        rng.randbytes(12 << 20).translate(b"\n" * 48 + bytes(range(48, 256))).split() for _ in range(NODES)
    ]


INPUTS = {
    "urls": many_urls,
    "deep": lambda rng: under_stems(rng, 64, 30_000),
    "stems": lambda rng: under_stems(rng, 8000, 30_000),
    "tiny": tiny_keys,
    "huge": lambda rng: FAMILIES["huge_keys"](rng, NODES, 150 << 20),
    "huge_twins": huge_twins,
}


@pytest.mark.parametrize("name", INPUTS)
def test_peak_memory_through_sort_mirror_and_read(make_cluster, name):
    cluster = make_cluster(nodes=NODES, memory="64M")
    shares = INPUTS[name](random.Random(name))
    report_file = cluster.inputs / "report.json"
    cluster.run("submit", name, "--local", place(cluster, name, shares), "--report", report_file)
    report = json.loads(report_file.read_text())
    cluster.run("job", "wait", report["job"], "--mirrored")
    cluster.run("verify", name)

    assert report["keys"] == sum(map(len, shares))
    for node in report["per_node"]:
        assert 8 << 20 < node["peak_memory_bytes"] <= LIMIT_BYTES
        assert peak_bytes(cluster.pid(node["name"])) <= LIMIT_BYTES


def test_many_origins_with_huge_twins_in_one_range_and_its_rebuild(make_cluster):
    cluster = make_cluster(nodes=40, memory="64M")
    stem = random_bytes(random.Random(1), (1 << 20) - 2)
    shares = [[stem + b"%02d" % node] for node in range(cluster.nodes)]
    report = sort_placed(cluster, "twins", shares)
    assert max(node["peak_memory_bytes"] for node in report["per_node"]) <= LIMIT_BYTES

    owner = max(report["per_node"], key=lambda node: node["received"])["name"]
    cluster.destroy(owner)
    assert cluster.run("cat", "twins").stdout == b"".join(keys[0] + b"\n" for keys in shares)
    wait_until(lambda: cluster.run("verify", "twins", check=False).returncode == 0, "the rebuild", 60)
    others = [node["name"] for node in report["per_node"] if node["name"] != owner]
    assert max(peak_bytes(cluster.pid(name)) for name in others) <= LIMIT_BYTES


def test_a_lost_range_of_huge_keys_from_many_origins_is_read_over_http(make_cluster):
    cluster = make_cluster(nodes=24, memory="64M")
    stem = random_bytes(random.Random(1), (1 << 20) - 4)
    keys = [stem + b"%04d" % number for number in range(3 * cluster.nodes)]
    sort_placed(cluster, "t", deal(keys, cluster.nodes), "--part-size", "8M")
    owners = {node for part in cluster.json("ls", "t", "--json")["parts"] for node in part["nodes"]}
    lost = max(owners)
    server = next(node for node in range(cluster.nodes) if f"n{node}" not in {*owners, cluster.leader()})
    api = Api(cluster, node=server)
    # Until its silence has been noticed, the spread copy is all that there is to read.
    cluster.pause(lost)

    with ThreadPoolExecutor() as readers:
        table, text = readers.map(api.get, ["/v1/tables/t", "/v1/tables/t/keys"])
    assert sum(part["keys"] for part in table["parts"]) == len(keys)
    assert text == as_lines(keys)
    assert peak_bytes(cluster.pid(f"n{server}")) <= LIMIT_BYTES
    cluster.resume(lost)
