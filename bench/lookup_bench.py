#!/usr/bin/python3
"""Times HTTP look-ups from several clients, on one-core nodes: alone, during a job, and beside downloads.

INPUT is a folder of files whose keys hold no NUL, as from `prefixsort gen urls --bytes 400M -o INPUT`.
Every answer is checked. Run it as `python3 -m bench.lookup_bench`.
"""

import argparse
import contextlib
import ctypes
import http.client
import itertools
import os
import ssl
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

from bench.read_bench import PROGRAM, draw_look_ups
from bench.rig.answers import add_up
from bench.rig.product import Product, ProductOptions, start_product
from bench.rig.shell import run
from bench.rig.testbed import Links, build_testbed
from bench.rig.workload import Workload

LookUps = list[tuple[bytes, bytes]]
PAUSE_SECONDS = 0.01  # between a client's look-ups


@dataclass(frozen=True)
class Server:
    address: str
    token: str
    authority: Path | None  # for TLS

    def connect(self) -> http.client.HTTPConnection:
        if not self.authority:
            return http.client.HTTPConnection(self.address)
        tls = ssl.create_default_context(cafile=self.authority)
        return http.client.HTTPSConnection(self.address, context=tls)

    def start_get(self, connection: http.client.HTTPConnection, query: str) -> None:
        headers = {"Authorization": f"Bearer {self.token}"}
        connection.request("GET", f"/v1/tables/t/keys?{query}", headers=headers)


@contextlib.contextmanager
def inside_namespace(name: str) -> Iterator[None]:
    """Leaves it again, since the rig ends every process that it finds there."""

    def enter(descriptor: int) -> None:
        if ctypes.CDLL(None).setns(descriptor, 0) != 0:
            raise SystemExit(f"cannot enter or leave the network namespace {name}")

    with open("/proc/self/ns/net", "rb") as home, open(f"/run/netns/{name}", "rb") as namespace:
        enter(namespace.fileno())
        try:
            yield
        finally:
            enter(home.fileno())


def run_client(server: Server, look_ups: LookUps, seconds: float) -> list[float | None]:
    """The milliseconds of each look-up, or None if it was refused."""
    with contextlib.suppress(PermissionError):  # so that a busy machine does not delay the clients themselves
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    connection = server.connect()
    connection.connect()
    times: list[float | None] = []
    end = time.monotonic() + seconds
    for prefix, expected in itertools.cycle(look_ups):
        start = time.monotonic()
        if start > end:
            break
        server.start_get(connection, urlencode({"prefix": prefix}))
        response = connection.getresponse()
        if response.read() != expected and response.status == 200:
            raise SystemExit(f"a wrong answer for {prefix!r}")
        times.append(1000 * (time.monotonic() - start) if response.status == 200 else None)
        time.sleep(PAUSE_SECONDS)
    return times


@contextlib.contextmanager
def stalled_downloads(server: Server) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(24):
            server.start_get(stack.enter_context(contextlib.closing(server.connect())), "")
        time.sleep(2)  # for their sockets to fill
        yield


@contextlib.contextmanager
def repeating(work: Callable[[], object]) -> Iterator[None]:
    done = threading.Event()
    seconds = []

    def repeat() -> None:
        while not done.is_set():
            start = time.monotonic()
            work()
            seconds.append(time.monotonic() - start)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
    print(f"the job, until mirrored: median {statistics.median(seconds):.2f} s")


def describe(times: list[float | None]) -> str:
    served = [each for each in times if each is not None]
    text = f"{len(served)} served, {len(times) - len(served)} refused"
    if len(served) < 100:
        return text
    median, p99 = statistics.median(served), statistics.quantiles(served, n=100)[98]
    return f"{text}; median {median:.2f} ms, 99th percentile {p99:.1f} ms"


def benchmark(options: argparse.Namespace, product: Product) -> None:
    def submit(table: str) -> None:
        run(product.command("submit", table, "--shared", options.input / "*", "--mirror", "before-commit"))

    reference, secrets = product.work / "reference", product.work / "secrets"
    run([options.binary, "sort", *options.input.iterdir(), "-o", reference])
    submit("t")
    address = product.ask("cluster", "status", "--json")["nodes"][-1]["http_address"]
    authority = secrets / "ca.pem" if product.testbed else None
    server = Server(address, (secrets / "token").read_text().strip(), authority)
    shares = [draw_look_ups(reference, 200) for _ in range(options.clients)]
    tables = (f"u{number}" for number in itertools.count())

    def job() -> None:
        submit(table := next(tables))
        run(product.command("rm", table))

    cases = {
        "alone": contextlib.nullcontext(),
        "during a job": repeating(job),
        "beside 24 stalled downloads": stalled_downloads(server),
    }
    with contextlib.ExitStack() as stack:
        if product.testbed:
            stack.enter_context(product.testbed.capped())
            stack.enter_context(inside_namespace(product.testbed.client.namespace))
        pool = stack.enter_context(ProcessPoolExecutor(options.clients))
        for name, load in cases.items():
            with load:
                clients = [pool.submit(run_client, server, share, options.seconds) for share in shares]
                times = [each for client in clients for each in client.result()]
                print(f"{name}: {describe(times)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", type=lambda text: Path(text).resolve())
    parser.add_argument("--binary", type=Path, default=PROGRAM)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--memory", default="256M", help="of each node")
    parser.add_argument("--mbit", type=float, help="use the rig's capped links and TLS, which needs root")
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=10, help="of each case")
    parser.add_argument("--work", help="the folder for the nodes' disks")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[-options.nodes :]
    with tempfile.TemporaryDirectory(dir=options.work) as folder, contextlib.ExitStack() as stack:
        work, testbed = Path(folder), None
        if options.mbit is not None:
            testbed = stack.enter_context(build_testbed(cores, Links(options.mbit, 0, 0, "cubic"), work))
        choices = ProductOptions(options.nodes, options.memory, "before-commit", "bytes")
        workload = Workload(options.input, options.input, add_up([]), 0)  # only its folders are used
        product = Product("prefixsort", options.binary, choices, testbed, workload, work / "cluster")
        stack.enter_context(start_product(product))
        for pid, core in zip(product.pids, cores):
            subprocess.run(["taskset", "-apc", str(core), str(pid)], check=True, capture_output=True)
        benchmark(options, product)


if __name__ == "__main__":
    main()
