#!/usr/bin/python3
"""Times HTTP look-ups from several clients, on one-core nodes: alone, beside downloads, and during a job.

INPUT is a folder of files whose keys hold no NUL, as from `prefixsort gen urls --bytes 400M -o INPUT`.
Every answer is checked. Run it as `python3 -m bench.lookup_bench`.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

from bench.read_bench import PROGRAM, draw_look_ups

LookUps = list[tuple[bytes, bytes]]
Server = tuple[str, str]  # its address, and the token
PAUSE_SECONDS = 0.01  # between a client's look-ups


def start_get(connection: http.client.HTTPConnection, server: Server, query: str) -> None:
    connection.request("GET", f"/v1/tables/t/keys?{query}", headers={"Authorization": f"Bearer {server[1]}"})


def run_client(server: Server, look_ups: LookUps, seconds: float) -> list[float | None]:
    """The milliseconds of each look-up, or None if it was refused."""
    with contextlib.suppress(PermissionError):  # so that a busy machine does not delay the clients themselves
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    connection = http.client.HTTPConnection(server[0])
    times: list[float | None] = []
    end = time.monotonic() + seconds
    for prefix, expected in itertools.cycle(look_ups):
        start = time.monotonic()
        if start > end:
            break
        start_get(connection, server, urlencode({"prefix": prefix}))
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
            connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(server[0])))
            start_get(connection, server, "")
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
    print(f"the job: median {statistics.median(seconds):.2f} s")


def describe(times: list[float | None]) -> str:
    served = [each for each in times if each is not None]
    text = f"{len(served)} served, {len(times) - len(served)} refused"
    if len(served) < 100:
        return text
    median, p99 = statistics.median(served), statistics.quantiles(served, n=100)[98]
    return f"{text}; median {median:.2f} ms, 99th percentile {p99:.1f} ms"


def benchmark(options: argparse.Namespace, run: Callable[..., bytes], work: Path) -> None:
    def submit(table: str) -> bytes:
        return run("submit", table, "--shared", options.input / "*", "--mirror", "before-commit")

    nodes = json.loads(run("cluster", "status", "--json"))["nodes"]
    for node, core in zip(nodes, sorted(os.sched_getaffinity(0), reverse=True)):
        subprocess.run(["taskset", "-apc", str(core), str(node["pid"])], check=True, capture_output=True)
    run("sort", *options.input.iterdir(), "-o", work / "reference")
    submit("t")
    server = nodes[-1]["http_address"], (work / "cluster/secrets/token").read_text().strip()
    shares = [draw_look_ups(work / "reference", 200) for _ in range(options.clients)]
    tables = (f"u{number}" for number in itertools.count())

    def job() -> None:
        submit(table := next(tables))
        run("rm", table)

    cases = {
        "alone": contextlib.nullcontext(),
        "during a job": repeating(job),
        "beside 24 stalled downloads": stalled_downloads(server),
    }
    with ProcessPoolExecutor(options.clients) as pool:
        for name, load in cases.items():
            with load:
                clients = [pool.submit(run_client, server, share, options.seconds) for share in shares]
                print(f"{name}: {describe([each for client in clients for each in client.result()])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", type=lambda text: Path(text).resolve())
    parser.add_argument("--binary", default=PROGRAM)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=5, help="of each case")
    parser.add_argument("--work", help="the folder for the nodes' disks")
    options = parser.parse_args()

    def run(*words: object) -> bytes:
        return subprocess.run([options.binary, *map(str, words)], check=True, capture_output=True).stdout

    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        cluster = Path(folder) / "cluster"
        os.environ["PREFIXSORT_CLUSTER"] = str(cluster / "cluster.json")
        settings = ["--nodes", options.nodes, "--memory", "256M", "--input-root", options.input]
        try:
            run("cluster", "up", "--dir", cluster, "--threads", 1, *settings)
            benchmark(options, run, Path(folder))
        finally:
            run("cluster", "down")


if __name__ == "__main__":
    main()
