"""Posts a second, and their waits, when many writers append to one table. The table is checked after."""

import argparse
import http.client
import json
import math
import os
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from urllib.parse import quote

from bench.rig.answers import add_up, summarize
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.traffic import cpu_seconds


def call(connection: http.client.HTTPConnection, token: str, path: str, body: bytes | None = None) -> bytes:
    connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
    answer = (response := connection.getresponse()).read()
    if response.status != 200:
        raise BenchError(f"{path} got {response.status}: {answer!r}")
    return answer


def write(
    address: str, token: str, fresh: list[bytes], seed: str, end: float, gap: float
) -> list[tuple[float, bytes]]:
    """Each post's wait and lines. Posts are `gap` seconds apart on average, if they are quick enough."""
    dice, connection, posts, start = Random(seed), http.client.HTTPConnection(address), [], time.monotonic()
    while (began := time.monotonic()) < end:
        body = b"".join(b"%s?%x\n" % (line, dice.getrandbits(32)) for line in dice.sample(fresh, 100))
        call(connection, token, "/v1/tables/t/append", body)
        posts.append((time.monotonic() - began, body))
        time.sleep(max(0, start + gap * len(posts) - time.monotonic()))
    return posts


def look_up(address: str, token: str, lines: list[bytes]) -> float:
    """The median wait for one of these lines."""
    connection, waits = http.client.HTTPConnection(address), []
    for line in lines:
        began = time.monotonic()
        if call(connection, token, f"/v1/tables/t/keys?limit=1&prefix={quote(line)}") != line + b"\n":
            raise BenchError(f"a look-up did not find {line!r}")
        waits.append(time.monotonic() - began)
    return statistics.median(waits)


def measure(options: argparse.Namespace, work: Path) -> None:
    binary, file = options.binary, work / "cluster" / "cluster.json"
    cluster, lines = json.loads(file.read_text()), work / "lines"
    token = (file.parent / cluster["secrets"] / "token").read_text().strip()
    addresses = [node["http_address"] for node in cluster["nodes"]]
    pids = [int(path.read_text().split()[0]) for path in file.parent.glob("run/node-*.pid")]
    lines.write_bytes(subprocess.check_output([binary, "gen", options.kind, "--bytes", options.size]))
    run([binary, "submit", "t", "--shared", lines, "--mirror", "before-commit", "--cluster", file])
    given = summarize([["cat", lines]])
    fresh = subprocess.check_output([binary, "gen", options.kind, "--bytes=20M", "--seed=2"]).splitlines()
    for turn, writers in enumerate(options.writers * options.repeats):
        began, cpu = time.monotonic(), cpu_seconds(pids)
        end, gap = began + options.seconds, writers / options.rate
        with ThreadPoolExecutor(writers) as pool:
            futures = [
                pool.submit(write, addresses[at % len(pids)], token, fresh, f"{turn} {at}", end, gap)
                for at in range(writers)
            ]
        posts = sorted(post for future in futures for post in future.result())
        seconds, cpu = time.monotonic() - began, cpu_seconds(pids) - cpu
        wait = look_up(addresses[0], token, [min(body.splitlines(), key=len) for _, body in posts[:500]])
        pages = max(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
        etcd_bytes = max(path.stat().st_size for path in file.parent.glob("etcd-*/member/snap/db"))
        files = sum(len(folders + names) for _, folders, names in os.walk(file.parent))
        print(
            f"{writers} writers: {len(posts) / seconds:.0f} posts a second,"
            f" median {posts[len(posts) // 2][0]:.3f} s,"
            f" 99th percentile {posts[len(posts) * 99 // 100][0]:.3f} s; {cpu / seconds:.1f} cores busy,"
            f" {files} files, the largest node has {pages >> 8} MiB and etcd's file {etcd_bytes >> 20};"
            f" a look-up takes {wait * 1000:.2f} ms",
            flush=True,
        )
        lines.write_bytes(b"".join(body for _, body in posts))
        given += summarize([["cat", lines]])
    if (found := add_up(summarize([[binary, "cat", "t", "--cluster", file]]))) != add_up(given):
        raise BenchError(f"the table has {found}, not {add_up(given)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    parser.add_argument("--nodes", default="16")
    parser.add_argument("--kind", default="urls")
    parser.add_argument("--size", default="1G", help="of the table at first")
    parser.add_argument("--writers", type=int, nargs="+", default=[20, 400], help="in each turn")
    parser.add_argument("--seconds", type=float, default=20, help="of each turn")
    parser.add_argument("--repeats", type=int, default=1, help="of all turns")
    parser.add_argument("--rate", type=float, default=math.inf, help="posts a second, at most")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        up = ["cluster", "up", "--dir", f"{folder}/cluster", "--nodes", options.nodes, "--input-root", folder]
        try:
            run([options.binary, *up, "--memory", "1G", "--threads", "1"])
            measure(options, Path(folder))
        finally:
            run([options.binary, "cluster", "down", "--cluster", f"{folder}/cluster/cluster.json"])


if __name__ == "__main__":
    main()
