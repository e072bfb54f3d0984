"""Times jobs, reads and repairs on capped links while machines fail, and checks every output.

sudo python3 -m bench.fault_timing --input DIR --mbit 5 none kill slow-leader
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from .rig.answers import check_parts
from .rig.product import TABLE, Product, ProductOptions, start_product
from .rig.shell import BUILD, BenchError, background, run, wait_until
from .rig.testbed import Links, Testbed, build_testbed
from .rig.traffic import payload_bytes, reset_payload_counts
from .rig.workload import Workload, deal_shards

Figures = dict[str, Any]
LIMIT_S = 1800
MIRROR_MODES = ("never", "after-commit", "before-commit")
RACKS = {"lose-rack": 4, "lose-rack-dataset": 4, "in-order-sites": 2}
REPORTED = ("ranges", "ranges_kept", "races", "parts", "crash_free", "bytes", "repeated_bytes")


@contextlib.contextmanager
def _link_use(testbed: Testbed) -> Iterator[list[int]]:
    """Lists how full the links into the nodes are, second by second."""
    percents: list[int] = []
    ended = threading.Event()

    def read() -> tuple[int, float]:
        lines = run(testbed.client.wrap(["cat", "/proc/net/dev"])).splitlines()
        return sum(int(line.split()[9]) for line in lines if "port" in line), time.monotonic()

    def follow() -> None:
        capacity = len(testbed.nodes) * testbed.links.node_mbit * 1e6 / 8
        before = read()
        while not ended.wait(1 - (time.monotonic() - before[1])):
            now = read()
            percents.append(round(100 * (now[0] - before[0]) / (now[1] - before[1]) / capacity))
            before = now

    with ThreadPoolExecutor(1) as pool:
        following = pool.submit(follow)
        try:
            yield percents
        finally:
            ended.set()
        following.result()


@dataclass
class Case:
    """One job on a fresh cluster, and what was measured of it."""

    product: Product
    testbed: Testbed
    stack: contextlib.ExitStack
    moment: float
    figures: Figures
    until_mirrored: bool = False
    job: str = ""
    start_s: float = 0

    def submit(self, mirror: str = "after-commit", local: bool = False, dataset: bool = False) -> None:
        workload = self.product.workload
        words: list[str | Path]
        words = ["--local", workload.folder / "{node}/*"] if local else ["--shared", workload.source / "*"]
        if dataset:
            run(self.product.command("load", "input", *words))
            words = ["--dataset", "input"]
        self.start_s = time.monotonic()
        words += ["--mirror", mirror, "--detach"]
        self.job = run(self.product.command("submit", TABLE, *words)).strip()

    def note_time(self, name: str) -> None:
        self.figures[name] = round(time.monotonic() - self.start_s, 2)

    def share_done(self) -> float:
        view = self.product.ask("job", "status", self.job, "--json")
        if view["state"] not in ("queued", "running"):
            raise BenchError(f"the job was {view['state']} too soon; choose an earlier --moment")
        return float(view["done"] / view["total"]) if view["phase"] == "exchanging" else 0

    def wait_for_share(self, share: float) -> None:
        wait_until(lambda: self.share_done() >= share, "the exchange to get that far", LIMIT_S)
        self.note_time("fault_s")
        self.figures["fault_unix_s"] = round(time.time(), 2)  # to read the logs by

    def wait_for_commit(self) -> None:
        with _link_use(self.testbed) as percents:
            run(self.product.command("job", "wait", self.job))
            self.note_time("commit_s")
        self.figures["link_percent_each_s"] = " ".join(map(str, percents))
        self.figures["kernel_bytes"] = payload_bytes(self.testbed)
        report = self.product.ask("job", "report", self.job)
        self.figures |= {key: report[key] for key in REPORTED}
        for way in ("sent", "received"):
            self.figures[f"{way}_mb"] = " ".join(str(node[way] // 10**6) for node in report["per_node"])

    def wait_for_mirror(self) -> None:
        run(self.product.command("job", "wait", self.job, "--mirrored"))
        self.note_time("mirrored_s")

    def pick(self, leader: bool) -> int:
        """The leader, or else a node that neither leads nor hosts etcd."""
        status = self.product.ask("cluster", "status", "--json")
        hosts = {member["machine"] for member in status["etcd"]}
        return max(
            index
            for index, node in enumerate(status["nodes"])
            if (node["name"] == status["leader"]) == leader and (leader or node["machine"] not in hosts)
        )

    def folders(self) -> list[Path]:
        return [Path(node["dir"]) for node in self.product.ask("cluster", "status", "--json")["nodes"]]

    def read_table(self) -> float:
        """Reads and checks all parts, 16 at a time, and returns how long that took."""
        start_s = time.monotonic()
        parts = range(self.figures["parts"])
        readers = [self.product.command("cat", TABLE, "--part", str(part)) for part in parts]
        check_parts(readers, self.product.workload.totals)
        return round(time.monotonic() - start_s, 2)


FAULTS: dict[str, Callable[[Testbed, int], None]] = {
    "kill": lambda testbed, node: testbed.nodes[node].signal_all(signal.SIGKILL),
    "pause": lambda testbed, node: testbed.nodes[node].signal_all(signal.SIGSTOP),
    "cut": Testbed.cut_off,
    "slow": lambda testbed, node: testbed.recap(node, testbed.links.node_mbit / 10),
}


def _no_fault(case: Case) -> None:
    case.submit()
    case.wait_for_commit()


def _one_fault(fault: Callable[[Testbed, int], None], leader: bool, case: Case) -> None:
    victim = case.pick(leader)
    case.submit()
    case.wait_for_share(case.moment)
    fault(case.testbed, victim)
    case.wait_for_commit()


def _cut_pair(case: Case) -> None:
    status = case.product.ask("cluster", "status", "--json")
    followers = [index for index, node in enumerate(status["nodes"]) if node["name"] != status["leader"]]
    other = case.testbed.nodes[followers[-2]]
    _one_fault(partial(_drop_arrivals, f"ip saddr {other.address}"), False, case)


def _drop_arrivals(match: str, testbed: Testbed, node: int) -> None:
    rules = f"table ip faults {{ chain input {{ type filter hook input priority 0; {match} drop; }}; }}\n"
    run(testbed.nodes[node].wrap(["nft", "-f", "-"]), rules)


def _a_third_of_peers(case: Case, victim: int) -> str:
    """As a match for nft."""
    status = case.product.ask("cluster", "status", "--json")
    hosts = {member["machine"] for member in status["etcd"]}
    others = [
        case.testbed.nodes[index].address
        for index, node in enumerate(status["nodes"])
        if index != victim and node["name"] != status["leader"] and node["machine"] not in hosts
    ]
    return f"ip saddr {{ {', '.join(others[: len(case.testbed.nodes) // 3])} }}"


def _cut_third(leader: bool, case: Case, which_packets: str = "") -> None:
    """For the whole job, on each node's own files."""
    victim = case.pick(leader)
    _drop_arrivals(f"{_a_third_of_peers(case, victim)} {which_packets}", case.testbed, victim)
    _no_fault_on_own_files(case)


def _beside_job(case: Case, disturb: Callable[[threading.Event], None]) -> None:
    """The job sorts each node's own files. `disturb` runs until the event is set."""
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        disturbing = pool.submit(disturb, ended)
        try:
            _no_fault_on_own_files(case)
        finally:
            ended.set()
        disturbing.result()


def _flap_third(case: Case) -> None:
    """The links work and are dead by turns, ten seconds each."""
    victim = case.pick(leader=False)
    peers = _a_third_of_peers(case, victim)

    def flap(ended: threading.Event) -> None:
        while not ended.wait(10):
            _drop_arrivals(peers, case.testbed, victim)
            ended.wait(10)
            run(case.testbed.nodes[victim].wrap(["nft", "delete", "table", "ip", "faults"]))

    _beside_job(case, flap)


def _rolling_pauses(case: Case) -> None:
    """One node after another is paused for two seconds."""

    def roll(ended: threading.Event) -> None:
        for host in itertools.cycle(case.testbed.nodes):
            host.signal_all(signal.SIGSTOP)
            over = ended.wait(2)
            host.signal_all(signal.SIGCONT)
            if over:
                return

    _beside_job(case, roll)


def _deep_queue(leader: bool, case: Case) -> None:
    """One node's link has a quarter of the rate, and a queue of four seconds."""
    victim = case.pick(leader)
    mbit = case.testbed.links.node_mbit / 4

    def connections() -> int:
        lines = run(case.testbed.nodes[victim].wrap(["cat", "/proc/net/snmp"])).splitlines()
        names, counts = (line.split() for line in lines if line.startswith("Tcp:"))
        tcp = dict(zip(names, counts))
        return int(tcp["ActiveOpens"]) + int(tcp["PassiveOpens"])

    before = connections()
    case.testbed.recap(victim, mbit, queue_s=4)
    _no_fault_on_own_files(case)
    case.figures["connections_a_peer"] = round((connections() - before) / (len(case.testbed.nodes) - 1), 1)
    case.figures["its_link_s"] = round(int(case.figures["sent_mb"].split()[victim]) * 8 / mbit, 1)


def _uneven(case: Case) -> None:
    """Slow owners: a fourth of the nodes receive at half the speed, and every fourth of those at a third."""
    for index in range(3, len(case.testbed.nodes), 4):
        case.testbed.recap(index, case.testbed.links.node_mbit / (3 if index % 16 == 15 else 2), True)
    _no_fault_on_own_files(case)


def _seldom_runs(from_start: bool, case: Case) -> None:
    """One node runs for 10 ms in each 500, until the job's status has named it."""
    victim = case.pick(leader=False)
    pids = case.testbed.nodes[victim].pids()
    case.submit(local=True)
    if not from_start:
        case.wait_for_share(case.moment)
    with ThreadPoolExecutor(1) as pool:

        def is_named() -> bool:
            view = case.product.ask("job", "status", case.job, "--json")
            case.figures["status"] = {key: view[key] for key in ("waiting_for", "limited_by", "stragglers")}
            return f"n{victim}" in view["stragglers"]

        naming = pool.submit(wait_until, is_named, "the node to be named")
        while not naming.done():
            for number, seconds in ((signal.SIGSTOP, 0.49), (signal.SIGCONT, 0.01)):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(seconds)
        naming.result()
    case.note_time("named_s")
    case.wait_for_commit()


def _cold_paths(case: Case) -> None:
    """Followers drop each other's packets for 1.5 s from the first, as some overlay networks hold them up."""
    followers = [case.testbed.nodes[index] for index in _followers(case, len(case.testbed.nodes))]
    rules = f"""table ip faults {{
        set seen {{ type ipv4_addr; flags dynamic; }}
        set cold {{ type ipv4_addr; flags dynamic, timeout; timeout 1500ms; }}
        chain input {{
            type filter hook input priority 0
            ip saddr != {{ {", ".join(host.address for host in followers)} }} accept
            ip saddr != @seen add @seen {{ ip saddr }} add @cold {{ ip saddr }}
            ip saddr @cold drop
        }}
    }}\n"""
    for host in followers:
        run(host.wrap(["nft", "-f", "-"]), rules)
    _no_fault_on_own_files(case)


def _no_fault_on_own_files(case: Case) -> None:
    case.submit(local=True)
    case.wait_for_commit()


def _followers(case: Case, count: int) -> list[int]:
    """The last so many nodes that neither lead nor host etcd."""
    status = case.product.ask("cluster", "status", "--json")
    hosts = {member["machine"] for member in status["etcd"]}
    return [
        index
        for index, node in enumerate(status["nodes"])
        if node["name"] != status["leader"] and node["machine"] not in hosts
    ][-count:]


def _finish_beside_limit(case: Case, links: float) -> None:
    """The limit is what so many sound links need for the bytes that were not repeated."""
    case.wait_for_commit()
    sent = case.figures["bytes"]
    needed = sent["sort"] + sent["replication"] - case.figures["repeated_bytes"]
    case.figures["limit_s"] = round(needed * 8 / 1e6 / (links * case.testbed.links.node_mbit), 1)
    if case.until_mirrored:
        case.wait_for_mirror()


def _slow_links(count: int, factor: float, case: Case) -> None:
    for victim in _followers(case, count) if count else []:
        case.testbed.recap(victim, case.testbed.links.node_mbit / factor)
    case.submit()
    _finish_beside_limit(case, len(case.testbed.nodes) - count + count / factor)


def _changing_links(case: Case) -> None:
    """Two links are ten times slower until a third is done. Then those recover, and two others slow down."""
    victims = _followers(case, 4)
    mbit = case.testbed.links.node_mbit
    for victim in victims[:2]:
        case.testbed.recap(victim, mbit / 10)
    case.submit()
    case.wait_for_share(1 / 3)
    for at, victim in enumerate(victims):
        case.testbed.recap(victim, mbit if at < 2 else mbit / 10)
    _finish_beside_limit(case, len(case.testbed.nodes) - 1.8)


def _slow_core(local: bool, slow_links: int, case: Case) -> None:
    """One node runs for 2 ms in each 40. Others may have links that are ten times slower."""
    *others, victim = _followers(case, 1 + slow_links)
    for other in others:
        case.testbed.recap(other, case.testbed.links.node_mbit / 10)
    pids = case.testbed.nodes[victim].pids()
    ended = threading.Event()

    def throttle() -> None:
        while not ended.is_set():
            for number, seconds in ((signal.SIGSTOP, 0.038), (signal.SIGCONT, 0.002)):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(seconds)

    with ThreadPoolExecutor(1) as pool:
        throttling = pool.submit(throttle)
        try:
            case.submit(local=local)
            _finish_beside_limit(case, len(case.testbed.nodes) - 0.9 * slow_links)
        finally:
            ended.set()
        throttling.result()


def _early_restart(case: Case) -> None:
    """A node with its own files is killed a tenth of the way in, and is back after 5 s."""
    victim = case.pick(leader=False)
    case.submit(local=True)
    case.wait_for_share(0.1)
    FAULTS["kill"](case.testbed, victim)
    time.sleep(5)
    command: list[str | Path] = [case.product.binary, "node", "--cluster", case.product.work / "cluster.json"]
    again = case.testbed.nodes[victim].wrap([*command, "--name", f"n{victim}"])
    case.stack.enter_context(background(again, case.product.work / f"n{victim}-again.log"))
    _finish_beside_limit(case, len(case.testbed.nodes))
    case.figures["limit_s"] += 5


def _lose_rack(dataset: bool, case: Case) -> None:
    """One of four named racks is cut off halfway."""
    status = case.product.ask("cluster", "status", "--json")
    racks = [node["rack"] for node in status["nodes"]]
    leader = next(node for node in status["nodes"] if node["name"] == status["leader"])
    lost = max(set(racks) - {leader["rack"]})
    case.submit(local=dataset, dataset=dataset)
    case.wait_for_share(0.5)
    for index, rack in enumerate(racks):
        if rack == lost:
            case.testbed.cut_off(index)
    _finish_beside_limit(case, len(racks) - racks.count(lost))


def _in_order(case: Case) -> None:
    """For input that is mostly in order across the nodes. With `sites`, two racks share a thin link."""
    _no_fault_on_own_files(case)
    if case.until_mirrored:
        case.wait_for_mirror()


def _cannot_be_dialled(case: Case) -> None:
    address = case.product.ask("cluster", "status", "--json")["nodes"][case.pick(leader=False)]["address"]
    _one_fault(partial(_drop_arrivals, f"tcp dport {address.rpartition(':')[2]}"), False, case)


def _only_copy_away(case: Case) -> None:
    """For the job's first minute."""
    host = case.testbed.nodes[case.pick(leader=False)]
    host.signal_all(signal.SIGSTOP)
    case.submit(local=True)
    time.sleep(60)
    case.figures["kernel_bytes_while_away"] = payload_bytes(case.testbed)
    host.signal_all(signal.SIGCONT)
    case.note_time("returned_s")
    case.wait_for_commit()


def _restart_all(case: Case) -> None:
    case.submit()
    case.wait_for_share(0.5)
    case.figures["share_before"] = case.share_done()
    with ThreadPoolExecutor(len(case.testbed.nodes)) as pool:
        list(pool.map(lambda host: host.signal_all(signal.SIGKILL), case.testbed.nodes))
    wait_until(lambda: not any(host.pids() for host in case.testbed.nodes), "the nodes to end")
    time.sleep(1)  # a process leaves its namespace before it lets go of its folder's lock
    case.figures["segments_before"] = len(list(case.product.work.rglob("*segment*")))
    case.product.start_nodes(case.stack)
    wait_until(lambda: case.share_done() > 0, "the exchange to go on", LIMIT_S)
    case.note_time("resumed_s")
    case.figures["share_after"] = case.share_done()
    case.wait_for_commit()


def _commit_and_settle(mirror: str, case: Case) -> list[Figures]:
    """Returns the parts, once the table is in the state that the mode leaves it in."""
    case.submit(mirror)
    case.wait_for_commit()
    if mirror == "after-commit":
        case.wait_for_mirror()
    time.sleep(3)  # for the runs to be freed
    case.figures["bytes"] = case.product.ask("job", "report", case.job)["bytes"]
    table = case.product.ask("ls", TABLE, "--json")
    case.figures["stored_bytes"] = table["stored_bytes"]
    case.figures["holder_sets"] = len({tuple(part["machines"]) for part in table["parts"]})
    return list(table["parts"])


def _destroy(case: Case, victim: int, silently: bool = False) -> None:
    """A machine that is gone for real does not even refuse connections."""
    folder = case.folders()[victim]
    if silently:
        case.testbed.cut_off(victim)
    FAULTS["kill"](case.testbed, victim)
    case.start_s = time.monotonic()
    shutil.rmtree(folder)


def _repair(mirror: str, silently: bool, case: Case) -> None:
    """Times count from the loss. The last part that the machine held is the last to be rebuilt."""
    parts = _commit_and_settle(mirror, case)
    victim = case.pick(leader=False)
    held = [part["part"] for part in parts if f"n{victim}" in part["nodes"]]
    other = next(part["part"] for part in parts if part["part"] not in held)
    _destroy(case, victim, silently)

    def read(name: str, part: int) -> None:
        command = case.product.command("cat", TABLE, "--part", str(part))
        with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
            assert reader.stdout
            reader.stdout.read(1)
            case.note_time(f"begin_{name}")
            reader.stdout.read()
        if reader.returncode != 0:
            raise BenchError(f"part {part} could not be read")
        case.note_time(f"read_{name}")

    def at_risk() -> bool:
        return bool(case.product.ask("ls", "--json")["tables"][0]["at_risk"])

    with ThreadPoolExecutor() as pool:
        probes = {"other_s": other, "first_lost_s": held[0], "last_lost_s": held[-1]}
        reads = pool.map(read, probes, probes.values())
        wait_until(at_risk, "the loss to be seen")
        wait_until(lambda: not at_risk(), "the repair", LIMIT_S)
        case.note_time("repaired_s")
        list(reads)


def _degraded_read(mirror: str, case: Case) -> None:
    _commit_and_settle(mirror, case)
    case.figures["healthy_read_s"] = case.read_table()
    _destroy(case, case.pick(leader=False))
    case.figures["degraded_read_s"] = case.read_table()


CASES: dict[str, Callable[[Case], None]] = {
    "none": _no_fault,
    **{name: partial(_one_fault, fault, False) for name, fault in FAULTS.items()},
    **{f"{name}-leader": partial(_one_fault, fault, True) for name, fault in FAULTS.items()},
    "none-local": _no_fault_on_own_files,
    "cut-third": partial(_cut_third, False),
    "cut-third-leader": partial(_cut_third, True),
    "lossy-third": partial(_cut_third, False, which_packets="numgen random mod 100 < 60"),
    "flap-third": _flap_third,
    "rolling-pauses": _rolling_pauses,
    "deep-queue": partial(_deep_queue, False),
    "deep-queue-leader": partial(_deep_queue, True),
    "uneven": _uneven,
    "seldom-runs": partial(_seldom_runs, False),
    "seldom-runs-from-start": partial(_seldom_runs, True),
    "no-slow-link": partial(_slow_links, 0, 1),
    "one-slow-link": partial(_slow_links, 1, 10),
    "two-slow-links": partial(_slow_links, 2, 10),
    "three-slow-links": partial(_slow_links, 3, 10),
    "five-half-links": partial(_slow_links, 5, 2),
    "changing-links": _changing_links,
    "slow-core": partial(_slow_core, False, 0),
    "slow-core-local": partial(_slow_core, True, 0),
    "slow-core-and-links": partial(_slow_core, False, 2),
    "early-restart": _early_restart,
    "lose-rack": partial(_lose_rack, False),
    "lose-rack-dataset": partial(_lose_rack, True),
    "in-order": _in_order,
    "in-order-sites": _in_order,
    "cold-paths": _cold_paths,
    "cut-pair": _cut_pair,
    "cannot-be-dialled": _cannot_be_dialled,
    "only-copy-away": _only_copy_away,
    "restart-all": _restart_all,
    **{f"repair-{mode}": partial(_repair, mode, False) for mode in MIRROR_MODES},
    **{f"repair-silent-{mode}": partial(_repair, mode, True) for mode in MIRROR_MODES},
    **{f"read-{mode}": partial(_degraded_read, mode) for mode in MIRROR_MODES},
}


def _measure(options: argparse.Namespace, workload: Workload, name: str) -> Figures:
    figures: Figures = {"case": name, "moment": options.moment}
    allowed = sorted(os.sched_getaffinity(0))
    cores = [allowed[node % len(allowed)] for node in range(options.nodes)]
    choices = ProductOptions(options.nodes, options.memory, "after-commit", "bytes")
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="psfault-", dir=options.disk)))
        if options.logs:
            stack.callback(_keep_logs, work, options.logs / f"{name}-{work.name}")
        links = Links(options.mbit, options.mbit / 2 if name.endswith("-sites") else 0, 0, "cubic")
        testbed = stack.enter_context(build_testbed(cores, links, work))
        product = Product(name, options.binary, choices, testbed, workload, work)
        stack.enter_context(start_product(product, RACKS.get(name, 0)))
        case = Case(product, testbed, stack, options.moment, figures, options.mirrored)
        reset_payload_counts(testbed)
        with testbed.capped():
            CASES[name](case)
        figures["load"] = round(os.getloadavg()[0])
        case.read_table()
    return figures


def _keep_logs(work: Path, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for log in work.glob("*.log"):
        shutil.copy(log, folder)


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.fault_timing", description=__doc__.splitlines()[0]
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    add("--input", type=Path, required=True, metavar="DIR", help="plain-text shards, one a node or more")
    add("--nodes", type=int, default=16)
    add("--mbit", type=float, default=5, help="each node's link, each way (%(default)s)")
    add("--memory", default="256M", help="a node's (%(default)s)")
    add("--moment", type=float, default=0.85, help="the share of the exchange done at a fault (%(default)s)")
    add("--mirrored", action="store_true", help="cases that have a limit also time the mirror")
    add("--parallel", type=int, default=1, help="cases at once, each on its own rig")
    add("--binary", type=Path, default=BUILD / "prefixsort")
    add("--disk", default=tempfile.gettempdir(), metavar="DIR", help="/dev/shm is memory-backed")
    add("--logs", type=Path, metavar="DIR", help="keep the nodes' logs here")
    return parser.parse_args()


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = _parse_options()

    def attempt(workload: Workload, name: str) -> bool:
        try:
            print(json.dumps(_measure(options, workload, name)), flush=True)
        except BenchError as error:
            print(f"bench: {name}: {error}", file=sys.stderr)
            return False
        return True

    with tempfile.TemporaryDirectory() as links, ThreadPoolExecutor(options.parallel) as pool:
        workload = deal_shards(options.input.resolve(), options.nodes, Path(links))
        passed = list(pool.map(partial(attempt, workload), options.cases))
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
