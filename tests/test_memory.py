"""With the least memory allowed, no node's peak resident size passes it, the leader's included."""

import json
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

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


def after_urls(make_shares):
    """A sort chooses its way by the first lines."""
    return lambda rng: [urls(40_000) + share for share in make_shares(rng)]


INPUTS = {
    "urls": many_urls,
    "deep": lambda rng: under_stems(rng, 64, 30_000),
    "stems": lambda rng: under_stems(rng, 8000, 30_000),
    "tiny": tiny_keys,
    "huge": lambda rng: FAMILIES["huge_keys"](rng, NODES, 150 << 20),
    "huge_twins": huge_twins,
}
INPUTS |= {f"{name}_after_urls": after_urls(INPUTS[name]) for name in ("deep", "huge", "huge_twins")}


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


def highest_peak(cluster):
    return max(peak_bytes(cluster.pid(f"n{node}")) for node in range(cluster.nodes))


def peak_after_three_jobs(make_cluster, threads):
    cluster = make_cluster(nodes=NODES, memory="64M", threads=threads)
    cluster.run("gen", "cdx", "--bytes", "400M", "--shards", NODES, "--dir", cluster.inputs)
    options = ["--shared", cluster.inputs / "*", "--mirror", "before-commit"]
    jobs = [cluster.start("submit", f"t{number}", *options) for number in range(3)]
    assert [job.wait(timeout=300) for job in jobs] == [0] * 3
    return highest_peak(cluster)


def test_threads_cost_next_to_no_memory(make_cluster):
    one, many = (peak_after_three_jobs(make_cluster, threads) for threads in [1, 32])
    assert many <= min(LIMIT_BYTES, one + (8 << 20))


@pytest.mark.parametrize("name", ["huge", "huge_twins"])
def test_huge_keys_are_read_over_http_during_three_jobs(make_cluster, name):
    cluster = make_cluster(nodes=NODES, memory="64M", threads=8)
    shares = INPUTS[name](random.Random(1))
    keys = sorted(key for share in shares for key in share)
    pattern = place(cluster, "huge", shares)
    cluster.run("submit", "t", "--local", pattern)
    options = ["--local", pattern, "--mirror", "before-commit"]
    jobs = [cluster.start("submit", f"u{number}", *options) for number in range(3)]

    def read(query, wanted):
        while True:
            assert Api(cluster).get(f"/v1/tables/t/keys?{query}") == wanted
            if all(job.poll() is not None for job in jobs):
                return

    reads = [("", as_lines(keys))] * 2
    for start in [key[:20] for key in keys[:: len(keys) // 4]]:
        reads.append((urlencode({"from": start, "limit": 3}), as_lines([k for k in keys if k >= start][:3])))
    with ThreadPoolExecutor(len(reads)) as readers:
        list(readers.map(read, *zip(*reads)))
    assert [job.returncode for job in jobs] == [0] * 3
    assert highest_peak(cluster) <= LIMIT_BYTES


@pytest.mark.parametrize("holder", ["up", "paused"])
def test_a_million_parts_are_listed_over_http(make_cluster, holder):
    cluster = make_cluster(nodes=4, memory="64M")
    keys = [b"%07d" % number for number in range(1_000_000)]
    sort_placed(cluster, "t", deal(keys, cluster.nodes), "--part-size", "8")
    others = {f"n{node}" for node in range(cluster.nodes)} - {cluster.leader()}
    paused = [max(others)] if holder == "paused" else []
    api = Api(cluster, node=int(min(others)[1:]))
    cluster.pause(*paused)
    parts = json.load(api.open("GET", "/v1/tables/t"))["parts"]
    assert [(part["part"], part["keys"]) for part in parts] == [(number, 1) for number in range(len(keys))]
    assert api.get("/v1/tables/t/parts/999999") == b"0999999\n"
    cluster.resume(*paused)
    assert highest_peak(cluster) <= LIMIT_BYTES
