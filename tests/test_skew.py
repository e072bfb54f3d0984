"""No placement or repetition of keys overloads a node or a part, and jobs share a cluster."""

import random

import pytest
from cluster_fixture import Cluster
from placed_input import check_answer, deal, place, random_bytes, report_of, sort_placed
from sorted_keys import job_of

NODES = 8
PART_BYTES = 1 << 20


@pytest.fixture(scope="module", name="eight_nodes")
def start_eight_nodes(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("skew"), nodes=NODES, memory="64M") as cluster:
        yield cluster


def keys_under(host_of, count=100_000):
    rng = random.Random(count)
    return [host_of(rng) + b"/" + random_bytes(rng, 400) for _ in range(count)]


def any_host(rng):
    return b"org,host%d)" % rng.randrange(5000)


def in_stretches(keys):
    size = len(keys) // NODES
    return [keys[node * size : (node + 1) * size] for node in range(NODES)]


def one_node_has_tenfold(keys):
    shares = deal(keys, NODES + 9)
    return [[key for share in shares[:10] for key in share], *shares[10:]]


def huge_keys_side_by_side():
    """Half of the bytes, in a thirtieth of the runs' blocks."""
    rng = random.Random(1)
    huge = [b"org,host2500)" + random_bytes(rng, 500_000) for _ in range(64)]
    return deal(keys_under(any_host, 70_000) + huge, NODES)


def most_keys_pack_to_nothing():
    rng = random.Random(1)
    padded = [b"pad,%x" % rng.getrandbits(40) + b"." * 2000 for _ in range(50_000)]
    return deal(keys_under(any_host, 40_000) + padded, NODES)


CASES = {
    "huge_keys_side_by_side": huge_keys_side_by_side,
    "most_keys_pack_to_nothing": most_keys_pack_to_nothing,
    "hot_key": lambda: deal(keys_under(any_host) + [b"org,host2500)" + b"x" * 187] * 200_000, NODES),
    "tenth_under_one_host": lambda: deal(
        keys_under(lambda rng: b"com,big)" if rng.random() < 0.1 else any_host(rng)), NODES
    ),
    "all_under_one_host": lambda: deal(keys_under(lambda _: b"com,big)" + b"/deep" * 20), NODES),
    "sorted": lambda: in_stretches(sorted(keys_under(any_host))),
    "reversed": lambda: in_stretches(sorted(keys_under(any_host), reverse=True)),
    "all_on_one_node": lambda: [keys_under(any_host)] + [[]] * (NODES - 1),
    "one_node_has_tenfold": lambda: one_node_has_tenfold(keys_under(any_host)),
}


@pytest.mark.parametrize("case", CASES)
def test_nodes_and_parts_get_even_shares_and_keys_travel_once(eight_nodes, case):
    shares = CASES[case]()
    report = sort_placed(eight_nodes, "skew", shares, "--part-size", PART_BYTES)
    assert max(part["bytes"] for part in eight_nodes.json("ls", "skew", "--json")["parts"]) <= PART_BYTES
    distinct = {key for keys in shares for key in keys}
    assert report["total_bytes"] <= 1.05 * sum(map(len, distinct))

    received = [node["received"] for node in report["per_node"]]
    ratio = max(received) * NODES / sum(received)
    assert ratio <= 1.5


def test_sorted_input_crosses_once_and_owners_ask_only_its_origins(eight_nodes):
    keys = sorted(keys_under(any_host))
    shuffled = sort_placed(eight_nodes, "dealt", deal(keys, NODES), "--optimize", "cpu")
    report = sort_placed(eight_nodes, "sorted", in_stretches(keys), "--optimize", "cpu")
    assert report["total_bytes"] <= report["input_bytes"]
    assert report["ranges"] > shuffled["ranges"]


def test_ranges_that_asked_few_origins_survive_a_lost_machine(make_cluster):
    cluster = make_cluster(nodes=NODES, memory="64M")
    keys = sorted(keys_under(any_host, 20_000))
    assert sort_placed(cluster, "sorted", in_stretches(keys), "--optimize", "cpu")["ranges"] > NODES
    cluster.destroy("n3")
    assert cluster.run("cat", "sorted").stdout.split(b"\n")[:-1] == keys


def test_more_jobs_than_run_at_once_all_finish(eight_nodes):
    inputs = {f"job{number}": keys_under(any_host, 30_000 >> number) for number in range(7)}
    patterns = {table: place(eight_nodes, table, deal(keys, NODES)) for table, keys in inputs.items()}
    jobs = {
        table: eight_nodes.run("submit", table, "--local", pattern, "--detach").stdout.decode().strip()
        for table, pattern in patterns.items()
    }
    for table, job in jobs.items():
        eight_nodes.run("job", "wait", job)
        check_answer(eight_nodes, table, report_of(eight_nodes, job), inputs[table])


def test_keys_that_are_mostly_in_order_cross_the_network_once(eight_nodes):
    rng = random.Random(2)
    keys = [any_host(rng) + b"/folder" * 8 + b"/%x" % rng.getrandbits(80) for _ in range(330_000)]
    strays = deal(keys[:10_000], NODES)
    shares = [own + more for own, more in zip(in_stretches(sorted(keys[10_000:])), strays)]
    job = job_of(eight_nodes.run("submit", "home", "--local", place(eight_nodes, "home", shares)))
    eight_nodes.run("job", "wait", job, "--mirrored")
    report = report_of(eight_nodes, job)
    check_answer(eight_nodes, "home", report, keys)
    sent = report["bytes"]
    assert sent["sort"] + sent["replication"] < sent["mirror"] / 2, sent
