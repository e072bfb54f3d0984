"""How fast a lost node's copies are replaced, with and without posts that wait for that.

The table is that of `bench.many_ranges`, whose ranges are so small that only the leader and the calls count.
The first program builds it, and each run gets a copy of its folders. The table is checked afterwards.
"""

import argparse
import contextlib
import http.client
import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.appends import call
from bench.many_ranges import Table, build, thread_seconds
from bench.rig.answers import add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.workload import Workload

NODES = 4
MOST_WAITING_POSTS = 256


def post_until(table: Table, address: str, rate: float, stop: threading.Event) -> list[str]:
    """Posts one line at a time, whether or not the earlier ones have been answered. Returns the lines."""
    folder = table.product.work
    secrets = folder / json.loads((folder / "cluster.json").read_text())["secrets"]
    token = (secrets / "token").read_text().strip()
    lines: list[str] = []

    def post(number: int) -> None:
        if stop.is_set():
            return
        lines.append(line := f"{table.sample[number * 7919 % len(table.sample)]}/posted-{number}\n")
        while True:
            with contextlib.suppress(BenchError, OSError):
                path = f"/v1/tables/{TABLE}/append?request_id={number}"
                call(http.client.HTTPConnection(address), token, path, line.encode())
                return
            time.sleep(1)

    with ThreadPoolExecutor(MOST_WAITING_POSTS) as pool:
        posts: list[Future[None]] = []
        while rate > 0 and not stop.wait(1 / rate):
            posts.append(pool.submit(post, len(posts)))
    for one in posts:
        one.result()
    return lines


def measure(table: Table, rate: float) -> str:
    product = table.product
    table.start()
    table.add(998)  # copied files have no checks on record, so this one reads all that it rests on
    status = product.ask("cluster", "status", "--json")
    *_, gateway, lost = (at for at, node in enumerate(status["nodes"]) if node["name"] != status["leader"])
    address = json.loads((product.work / "cluster.json").read_text())["nodes"][gateway]["http_address"]
    stop = threading.Event()
    at_risk: list[tuple[float, int]] = []
    with ThreadPoolExecutor(1) as pool:
        poster = pool.submit(post_until, table, address, rate, stop)
        time.sleep(2)
        os.kill(status["nodes"][lost]["pid"], signal.SIGKILL)
        leading = thread_seconds(product.pids, "leader")
        while not at_risk or at_risk[-1][1] > 0:
            time.sleep(0.1)
            if (ranges := product.ask("ls", "--json")["tables"][0]["at_risk"]) > 0 or at_risk:
                at_risk.append((time.monotonic(), ranges))
        leading = thread_seconds(product.pids, "leader") - leading
        stop.set()
    (posted := table.inputs / "posted").write_text("".join(poster.result()))
    check_parts([product.command("cat", TABLE)], add_up(table.given + summarize([["cat", posted]])))
    # The leader first waits whether the node is only restarting.
    began, ranges = max((at, left) for at, left in at_risk if left == at_risk[0][1])
    seconds = at_risk[-1][0] - began
    return f"{ranges} ranges in {seconds:.1f} s, {ranges / seconds:.0f} a second; {leading:.1f} s leading"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranges", type=int, default=5400)
    parser.add_argument("--posts", type=float, nargs="+", default=[0, 20], help="a second")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--binary", type=Path, nargs="+", default=[BUILD / "prefixsort"], help="oldest first")
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        inputs, work, saved = (Path(folder) / name for name in ("inputs", "cluster", "saved"))
        choices = ProductOptions(NODES, "8G", "before-commit", "bytes", threads=2)
        workload = Workload(inputs, inputs, add_up([]), 0)
        product = Product("", options.binary[0].resolve(), choices, None, workload, work)
        built = build(product, options.ranges, 1)
        work.rename(saved)
        for rate in options.posts * options.repeats:
            for binary in options.binary:
                run(["cp", "-a", saved, work])
                product.binary = binary.resolve()
                try:
                    result = measure(Table(product, list(built.given), built.sample), rate)
                finally:
                    run(product.command("cluster", "down"))
                print(f"{binary}, {rate:.0f} posts a second: {result}", flush=True)
                shutil.rmtree(work)


if __name__ == "__main__":
    main()
