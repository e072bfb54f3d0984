"""Appends at a steady rate to a running cluster, with a line of figures a minute.

Another node must show each confirmed post at once, and the table must be what `sort` makes of all posts.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import queue
import socket
import ssl
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from random import Random
from urllib.parse import quote

from bench.appends import call
from bench.rig.shell import BUILD, BenchError, run, run_pipeline

# What was timed, and its seconds. The writers' processes inherit it.
WAITS: "multiprocessing.Queue[tuple[str, float]]" = multiprocessing.Queue()


class Nodes:
    """A connection to each node."""

    def __init__(self, file: Path) -> None:
        cluster = json.loads(file.read_text())
        secrets = file.parent / cluster["secrets"]
        tls = ssl.create_default_context(cafile=secrets / "ca.pem") if cluster.get("tls") else None
        self.token = (secrets / "token").read_text().strip()
        self.connections = [
            http.client.HTTPSConnection(at, context=tls) if tls else http.client.HTTPConnection(at)
            for at in (node["http_address"] for node in cluster["nodes"])
        ]

    def ask(self, what: str, node: int, path: str, body: bytes | None = None) -> bytes:
        connection, began = self.connections[node % len(self.connections)], time.monotonic()
        while time.monotonic() < began + 300:
            try:
                answer = call(connection, self.token, path, body)
                WAITS.put((what, time.monotonic() - began))
                return answer
            except (OSError, http.client.HTTPException, BenchError) as error:
                print(f"repeating one of the {what}: {error!r}", flush=True)
                connection.close()
                time.sleep(1)
        raise BenchError(f"{path} failed for five minutes")


def read(options: argparse.Namespace, writer: int, confirmed: "queue.Queue[bytes]") -> None:
    """Looks up a line of each post, and after every fourth an older one, on all nodes but the writer's."""
    nodes, dice, lines = Nodes(options.cluster), Random(writer), []
    others = itertools.cycle(range(writer + 1, writer + len(nodes.connections)))

    def look_up(what: str, line: bytes) -> None:
        answer = nodes.ask(what, next(others), f"/v1/tables/{options.table}/keys?prefix={quote(line)}")
        if answer != line + b"\n":
            print(f"WRONG: {line!r} gave {answer!r}", flush=True)
            raise BenchError("a confirmed line was not there once")

    while line := confirmed.get():
        lines.append(line)
        look_up("new lines", line)
        if len(lines) % 4 == 0:
            look_up("old lines", dice.choice(lines))


def write(options: argparse.Namespace, writer: int, work: Path, start: float) -> None:
    nodes, dice, fresh = Nodes(options.cluster), Random(writer), (work / "fresh").read_bytes().splitlines()
    confirmed: queue.Queue[bytes] = queue.Queue()
    with ThreadPoolExecutor(1) as pool, (work / f"given-{writer}").open("wb") as record:
        reader = pool.submit(read, options, writer, confirmed)
        try:
            for post in itertools.count(writer, options.writers):
                time.sleep(max(0, start + post / options.rate - time.monotonic()))
                if time.monotonic() >= start + options.minutes * 60 or reader.done():
                    break
                lines = [b"%s?%08x" % (url, at) for at, url in enumerate(dice.sample(fresh, 100), post * 100)]
                body = b"\n".join(lines) + b"\n"
                path = f"/v1/tables/{options.table}/append?request_id={options.table}-{post}"
                nodes.ask("posts", writer, path, body)
                record.write(body)
                confirmed.put(dice.choice(lines))
        finally:
            confirmed.put(b"")
    reader.result()


def report(minute: int, end: float) -> None:
    waits = defaultdict(list)
    while (left := end - time.monotonic()) > 0:
        try:
            what, seconds = WAITS.get(timeout=left)
            waits[what].append(seconds * 1000)
        except queue.Empty:
            break
    figures = [
        f"{len(ms)} {what} {ms[len(ms) // 2]:.1f} {ms[len(ms) * 99 // 100]:.1f} {ms[-1]:.1f}"
        for what, ms in ((what, sorted(waits[what])) for what in sorted(waits))
    ]
    print(f"minute {minute}, until {time.time():.0f}: {'; '.join(figures)}", flush=True)


def measure(options: argparse.Namespace, work: Path) -> None:
    binary, table = options.binary, [options.table, "--cluster", options.cluster]
    (work / "given").write_bytes(subprocess.check_output([binary, "gen", "--bytes", options.size]))
    (work / "fresh").write_bytes(subprocess.check_output([binary, "gen", "--bytes=20M", "--seed=2"]))
    run([binary, "submit", *table, work / "given", "--mirror=before-commit", "--if-version=0"])
    print("Waits in ms: the median, the 99th percentile and the longest", flush=True)
    with ProcessPoolExecutor(options.writers, multiprocessing.get_context("fork")) as pool:
        start = time.monotonic() + 2
        writers = [pool.submit(write, options, at, work, start) for at in range(options.writers)]
        for minute in range(1, options.minutes + 1):
            report(minute, start + minute * 60)
        while not (all(writer.done() for writer in writers) and WAITS.empty()):
            report(options.minutes + 1, time.monotonic() + 1)
    for writer in writers:
        writer.result()
    run_pipeline([[binary, "cat", *table]], work / "found")
    sort = ["env", "LC_ALL=C", "sort", "--buffer-size=70%", f"-T{work}"]
    run_pipeline([[*sort, *work.glob("given*")], ["cmp", "-", work / "found"]])
    print(f"The table is exact: {(work / 'found').stat().st_size} bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster file")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    parser.add_argument("--table", default="soak", help="a new one, which is left behind")
    parser.add_argument("--size", default="2M", help="of the table at first")
    parser.add_argument("--writers", type=int, default=20)
    parser.add_argument("--rate", type=float, default=200, help="posts a second, of 100 lines each")
    parser.add_argument("--minutes", type=int, default=60)
    socket.setdefaulttimeout(90)  # or a lost machine would hang the run
    with tempfile.TemporaryDirectory() as folder:
        measure(parser.parse_args(), Path(folder))


if __name__ == "__main__":
    main()
