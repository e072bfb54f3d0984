#!/usr/bin/python3
"""Times each way in, from submit to commit: shared files, one gzip file, a client's files and an HTTP upload.

FILE is one file of keys, of at most 1 GiB, as from `prefixsort gen urls --bytes 1000M`. Every table is read
back and checked. Run it as `python3 -m bench.input_paths_bench`; with several `--binary`, they take turns.
"""

import argparse
import contextlib
import hashlib
import http.client
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.read_bench import PROGRAM, nodes_cpu_seconds

Cases = dict[str, Callable[[], object]]


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.env = os.environ | {"PREFIXSORT_CLUSTER": str(folder / "cluster.json")}
        self.nodes: list[dict] = []

    def run(self, *words: object) -> bytes:
        command = [self.binary, *map(str, words)]
        return subprocess.run(command, check=True, capture_output=True, env=self.env).stdout

    def digest(self, *words: object) -> bytes:
        command = [self.binary, *map(str, words)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=self.env) as process:
            return hashlib.file_digest(process.stdout, "sha256").digest()  # type: ignore[arg-type]

    def cpu_seconds(self) -> float:
        clients = resource.getrusage(resource.RUSAGE_CHILDREN)
        return clients.ru_utime + clients.ru_stime + nodes_cpu_seconds([node["pid"] for node in self.nodes])

    def put(self, path: Path) -> None:
        token = (self.folder / "secrets/token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(path.stat().st_size)}
        address = self.nodes[-1]["http_address"]
        with contextlib.closing(http.client.HTTPConnection(address, blocksize=1 << 20)) as connection:
            with path.open("rb") as body:
                connection.request("PUT", "/v1/tables/t?mirror=never", body, headers)
            self.run("job", "wait", json.load(connection.getresponse())["job"])


@contextlib.contextmanager
def started(cluster: Cluster, options: argparse.Namespace, roots: list[Path]) -> Iterator[Cluster]:
    settings = ["--nodes", options.nodes, "--threads", options.threads, "--memory", options.memory]
    settings += [f"--input-root={root}" for root in roots]
    try:
        cluster.run("cluster", "up", "--dir", cluster.folder, *settings)
        cluster.nodes = json.loads(cluster.run("cluster", "status", "--json"))["nodes"]
        cores = sorted(os.sched_getaffinity(0), reverse=True)
        for at, node in enumerate(cluster.nodes):
            own = (cores[(at * options.threads + core) % len(cores)] for core in range(options.threads))
            pin = ["taskset", "-apc", ",".join(map(str, own)), str(node["pid"])]
            subprocess.run(pin, check=True, capture_output=True)
        yield cluster
    finally:
        cluster.run("cluster", "down")


def cases_of(cluster: Cluster, plain: Path, packed: Path) -> Cases:
    def submit(*words: object) -> Callable[[], object]:
        return lambda: cluster.run("submit", "t", "--mirror", "never", *words)

    return {
        "shared": submit("--shared", plain),
        "shared-gzip": submit("--shared", packed),
        "client": submit(plain),
        "client-gzip": submit(packed),
        "http": lambda: cluster.put(plain),
        "http-gzip": lambda: cluster.put(packed),
    }


def benchmark(options: argparse.Namespace, clusters: list[Cluster], packed: Path) -> None:
    expected = clusters[0].digest("sort", options.input)
    megabytes = options.input.stat().st_size / 1e6
    for name in options.cases or cases_of(clusters[0], options.input, packed):
        rates, cpu = defaultdict(list), defaultdict(list)
        for cluster in clusters * options.rounds:
            start, cpu_before = time.perf_counter(), cluster.cpu_seconds()
            cases_of(cluster, options.input, packed)[name]()
            rates[cluster].append(megabytes / (time.perf_counter() - start))
            cpu[cluster].append(1000 * (cluster.cpu_seconds() - cpu_before) / megabytes)
            if cluster.digest("cat", "t") != expected:
                raise SystemExit(f"{name} gave another answer than prefixsort sort")
            cluster.run("rm", "t")
        for cluster, each in rates.items():
            print(
                f"{name}, {cluster.binary}: {statistics.median(each):.0f} MB/s ({min(each):.0f} to "
                f"{max(each):.0f}), {statistics.median(cpu[cluster]):.1f} CPU seconds a GB",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="FILE", type=lambda text: Path(text).resolve())
    parser.add_argument("--binary", action="append")
    parser.add_argument("--gzip", type=lambda text: Path(text).resolve(), help="FILE, packed already")
    parser.add_argument("--cases", type=lambda text: text.split(","), help="as in the output; default: all")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=4, help="and cores, of each node")
    parser.add_argument("--memory", default="2G", help="of each node")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--work", default="/dev/shm", help="the folder for the nodes' disks")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder, contextlib.ExitStack() as stack:
        packed = options.gzip or Path(folder) / "keys.gz"
        if not options.gzip:
            with packed.open("wb") as file:
                subprocess.run(["gzip", "-c", options.input], stdout=file, check=True)
        roots = [options.input.parent, packed.parent]
        clusters = [
            stack.enter_context(started(Cluster(binary, Path(folder) / str(at)), options, roots))
            for at, binary in enumerate(options.binary or [str(PROGRAM)])
        ]
        benchmark(options, clusters, packed)


if __name__ == "__main__":
    main()
