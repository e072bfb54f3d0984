"""The rules that keep the byte counts honest, checked from outside the nodes.

That the order is final before any tail is asked for is tested in src/exchange/owner/range_pull_test.cpp.
"""

import contextlib
import itertools
import random
import re
import shutil
import subprocess
import time
from functools import partial

import pytest
from cluster_fixture import freeze_when, run, wait_until
from http_client import Api
from kernel_counts import KernelCounts, received_by, sent_by
from placed_input import deal, gnu_sort, place, random_bytes, report_of, sort_placed, turn_on_tls
from sorted_keys import as_lines, job_of, urls

JOB_COUNTERS = ("sort", "replication", "mirror", "load")
# With or without a job, a node that keeps a version's hashes but none of its files asks whether it is gone.
VERSION_CHECK_BYTES = 36
# Whatever a client asks, the leader reads another machine's clock before it answers, and more if one is late.
CLOCK_ANSWER_BYTES = 41


def random_keys(count):
    rng = random.Random(count)
    return [random_bytes(rng, 499) for _ in range(count)]


class Audit:
    """Sets the nodes' meters, as their heartbeats carry them, against the kernel's count.

    A node's last heartbeat counts all that went before it, so at rest the kernel is ahead by exactly one
    heartbeat and its answer. Each connection has a follower at one end, so followers' figures cover all.
    """

    def __init__(self, cluster):
        self.leader = cluster.leader()
        self.followers = [f"n{node}" for node in range(cluster.nodes) if f"n{node}" != self.leader]
        self.api = Api(cluster, int(self.leader[1:]))
        self.kernel = KernelCounts(cluster)

    def meters(self):
        return {node["name"]: node for node in self.api.get("/v1/cluster")["nodes"]}

    def lead_of(self, name):
        """False if the follower's bytes moved during the reading."""

        def totals():
            flows = self.kernel.read()
            return sent_by(flows, name), received_by(flows, name)

        before, meter, after = totals(), self.meters()[name], totals()
        return before == after and (after[0] - sum(meter["sent"].values()), after[1] - meter["received"])

    def kernel_lead(self):
        """The least over two seconds, since one other small call each second falls between heartbeats.

        One follower at a time: their heartbeats may be so staggered that no reading fits between all.
        """
        readings: dict[str, list[tuple[int, int]]] = {name: [] for name in self.followers}
        end = time.monotonic() + 2
        # On a busy machine the time may allow so few readings that all have that call in them.
        while time.monotonic() < end or len(readings[self.followers[0]]) < 10:
            for name, leads in readings.items():
                leads.append(wait_until(partial(self.lead_of, name), "a quiet moment"))
        return [min(leads) for leads in readings.values()]

    def lead_at_rest(self):
        first = self.kernel_lead()
        return first == self.kernel_lead() and first

    def may_have_long_numbers(self, name):
        """From about the 128th heartbeat on, a call's number takes one byte more each way."""
        return self.meters()[name]["sent"]["upkeep"] > 127 * 160

    def leads_as(self, earlier):
        return all(
            lead == (sent, received)
            or (lead == (sent + 1, received + 1) and self.may_have_long_numbers(name))
            for name, lead, (sent, received) in zip(self.followers, self.kernel_lead(), earlier)
        )


@pytest.mark.timed
@pytest.mark.parametrize("tls", [False, True])
def test_every_byte_that_the_kernel_carries_is_in_one_counter(cluster, tls):
    if tls:
        turn_on_tls(cluster)
    audit = Audit(cluster)
    pattern = place(cluster, "t", deal(urls(60_000), 4))
    lead = wait_until(audit.lead_at_rest, "the cluster to rest")
    start = time.monotonic()
    meters_before, flows_before = audit.meters(), audit.kernel.read()

    job = job_of(cluster.run("submit", "t", "--local", pattern))
    cluster.run("job", "wait", job, "--mirrored")
    report = report_of(cluster, job)
    wait_until(lambda: audit.leads_as(lead), "the meters to equal the kernel's count", timeout=10)

    meters = audit.meters()
    for node in report["per_node"]:
        for counter in JOB_COUNTERS:
            grown = meters[node["name"]]["sent"][counter] - meters_before[node["name"]]["sent"][counter]
            assert node["bytes"][counter] == grown

    # The rest is upkeep: heartbeats and leases.
    flows = audit.kernel.read() - flows_before
    rest = sum(sent_by(flows, name) for name in meters) - sum(report["bytes"][kind] for kind in JOB_COUNTERS)
    assert 0 < rest < 16_000 + 4096 * (time.monotonic() - start)
    with_etcd = sum(
        count for flow, count in flows.items() if not meters.keys() >= set(flow[:2]) and audit.leader in flow
    )
    assert 0 < report["etcd_bytes"] < with_etcd
    assert report["bytes"]["upkeep"] < 4096 * (1 + report["seconds"])


@pytest.mark.timed
def test_a_job_adds_no_upkeep(cluster):
    audit = Audit(cluster)
    pattern = place(cluster, "t", deal(urls(400), 4))
    wait_until(audit.lead_at_rest, "the cluster to rest")

    def reading():
        return time.monotonic(), {name: node["sent"]["upkeep"] for name, node in audit.meters().items()}

    def between_heartbeats(is_enough):
        """What each follower has sent from one to the next."""
        readings = [reading()]
        steps: dict[str, list[int]] = {name: [] for name in audit.followers}

        def has_seen_enough():
            readings.append(reading())
            (start, before), (_, after) = readings[-2:]
            for name, seen in steps.items():
                # Readings that are further apart may have two heartbeats between them.
                if after[name] > before[name] and time.monotonic() - start < 0.2:
                    seen.append(after[name] - before[name])
            return all(map(is_enough, steps.values()))

        wait_until(has_seen_enough, "heartbeats", timeout=60)
        return steps

    # Some steps have a keeper's answer to the leader's probe in them, and some do not.
    idle = between_heartbeats(lambda steps: len(steps) >= 8 and len(set(steps)) > 1)
    job = cluster.run("submit", "t", "--local", pattern, "--detach").stdout.decode().strip()
    busy = between_heartbeats(lambda steps: len(steps) >= 5)
    cluster.run("job", "wait", job, "--mirrored")
    holders = {node for part in cluster.json("ls", "t", "--json")["parts"] for node in part["nodes"]}
    for name, steps in busy.items():
        allowed = {0} if name in holders else {0, VERSION_CHECK_BYTES}
        with_clock = {size + CLOCK_ANSWER_BYTES for size in allowed}
        if audit.may_have_long_numbers(name):
            calls = 2 if name in holders else 3
            allowed = {size + more for size in allowed for more in range(calls + 1)}
            with_clock = {size + more for size in with_clock for more in range(calls + 2)}
        beyond = [more for step in steps if (more := max(0, step - max(idle[name]))) not in allowed]
        # The one request, `submit`, pays for one answer.
        assert len(beyond) <= 1 and set(beyond) <= with_clock, (name, idle, busy)


def test_replication_is_one_copy_of_the_keys_and_the_total_is_shown(shared_cluster):
    keys = random_keys(40_000)
    size = 499 * len(keys)
    report = sort_placed(shared_cluster, "one-copy", deal(keys, 4))
    # Random keys cannot shrink, so all of them must show up in the two counters, and only once.
    assert report["bytes"]["sort"] < 0.03 * size
    assert 0.99 * size < report["bytes"]["sort"] + report["bytes"]["replication"] < 1.03 * size
    assert report["bytes"]["mirror"] == 0
    assert 0 < report["bytes"]["load"] < 16 << 10  # four lists of one file, and any connections for them
    assert report["total_bytes"] == sum(report["bytes"].values())
    summary = shared_cluster.run("job", "wait", report["job"])
    shown = dict(re.findall(rb"^ +(?:on the )?(wire|sort) +([\d.]+ \w+)", summary.stderr, re.MULTILINE))
    assert shown[b"wire"] == b"%.1f MiB" % (report["total_bytes"] / 2**20) and b"sort" in shown


def test_keys_that_stay_on_their_machine_are_copied_off_it(make_cluster):
    cluster = make_cluster(nodes=6, machines=3)
    keys = random_keys(20_000)
    sort_placed(cluster, "t", deal(keys, 6))
    nodes = cluster.status()["nodes"]
    for path in cluster.inputs.iterdir():
        path.unlink()
    spared = next(node["machine"] for node in nodes if node["name"] == cluster.leader())
    doomed = next(node["machine"] for node in nodes if node["machine"] != spared)
    cluster.destroy(*(node["name"] for node in nodes if node["machine"] == doomed))
    assert cluster.run("cat", "t").stdout == gnu_sort(keys)


@pytest.mark.timed
def test_receivers_report_what_a_dead_node_sent(cluster):
    (cluster.inputs / "keys").write_bytes(as_lines(random_keys(300_000)))
    victim = "n1" if cluster.leader() == "n0" else "n0"
    kernel = KernelCounts(cluster)
    job = cluster.run("submit", "t", "--shared", cluster.inputs / "keys", "--detach").stdout.decode().strip()
    names = {f"n{node}" for node in range(cluster.nodes)}
    pids = list(map(cluster.pid, names))
    freeze_when(pids, lambda: sent_by(kernel.read(), victim) > 4 << 20, "the node to send")
    cluster.resume(*names - {victim})
    cluster.kill(victim)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert next(node["sent"] for node in report["per_node"] if node["name"] == victim) > 3 << 20
    assert report["crashed"] == report["unknown"] == [victim] and not report["crash_free"]


def test_load_cuts_the_input_without_looking_at_keys(shared_cluster):
    keys = random_keys(60_000)
    before = set(shared_cluster.folder.glob("n*/data/*/chunk-*"))
    shared_cluster.run("load", "blind", "-", stdin=as_lines(keys))
    chunks = set(shared_cluster.folder.glob("n*/data/*/chunk-*")) - before
    line_of = {key: line for line, key in enumerate(keys)}
    assert len(chunks) > 2
    steps = []
    for chunk in chunks:
        lines = sorted(line_of[key] for key in run("sort", chunk).stdout.split(b"\n")[:-1])
        steps += [after - line for line, after in itertools.pairwise(lines)]
    # Whole stretches of the input. Placing random keys by value would scatter single lines.
    assert sum(step != 1 for step in steps) < len(steps) / 1000


@contextlib.contextmanager
def tracing_reads(pids, path, log):
    command = ["strace", "-ff", "-s0", "-e", "trace=read,pread64", "-P", path, "-o", log]
    with subprocess.Popen(command + [f"-p{pid}" for pid in pids], stderr=subprocess.PIPE) as tracer:
        try:
            assert tracer.stderr
            assert all(b"attached" in tracer.stderr.readline() for _ in pids)
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_shared_input_is_read_once(cluster, tmp_path):
    path = cluster.inputs / "keys"
    size = path.write_bytes(as_lines(random_keys(40_000)))
    with tracing_reads([cluster.pid(f"n{node}") for node in range(4)], path, tmp_path / "reads"):
        cluster.run("submit", "t", "--shared", path)
    results = [re.findall(r"= (\d+)$", log.read_text(), re.MULTILINE) for log in tmp_path.glob("reads.*")]
    # A reader looks a little past its split, for the end of a line.
    assert size <= sum(int(count) for counts in results for count in counts) < 1.1 * size
