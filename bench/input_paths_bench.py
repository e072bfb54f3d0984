#!/usr/bin/python3
"""Times each way in, from submit to commit: local and shared files, S3, a client's file and an HTTP upload.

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
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.read_bench import PROGRAM, nodes_cpu_seconds
from bench.rig.shell import background, run, wait_until

Cases = dict[str, Callable[[], object]]
BUCKET = "crawl"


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
def started(cluster: Cluster, options: argparse.Namespace, roots: list[Path | str]) -> Iterator[Cluster]:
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


def prepare_files(options: argparse.Namespace, folder: Path) -> None:
    """Writes FILE as whole.gz, and cut into the files n0/plain/*, n0/gzip/*, n1/plain/* and so on."""
    folder.mkdir()
    run(["split", "-d", "-a5", "-n", f"l/{options.files * options.nodes}", options.input, f"{folder}/"])
    to_pack = {folder / "whole.gz": options.input}
    for number, path in enumerate(sorted(folder.iterdir())):
        own = folder / f"n{number // options.files}"
        for form in ("plain", "gzip"):
            (own / form).mkdir(parents=True, exist_ok=True)
        to_pack[own / "gzip" / f"{path.name}.gz"] = path.rename(own / "plain" / path.name)

    def pack(target: Path) -> None:
        with target.open("wb") as file:
            subprocess.run(["gzip", "-c", to_pack[target]], stdout=file, check=True)

    with ThreadPoolExecutor() as pool:
        list(pool.map(pack, to_pack))


@contextlib.contextmanager
def bucket_of(folder: Path, minio: Path, work: Path) -> Iterator[None]:
    """Serves the nodes' files from MinIO on loopback, and points this process's environment at it."""
    import boto3

    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    user, password, endpoint = "bench", "not-a-secret", f"http://{address}"
    os.environ.update(AWS_ENDPOINT_URL_S3=endpoint, AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password)
    settings = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password, "HOME": str(work)}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    with background([minio, "server", "--address", address, work / "minio"], work / "minio.log", settings):
        probe = ["curl", "-fs", "--noproxy", "*", f"{endpoint}/minio/health/cluster"]
        wait_until(lambda: subprocess.run(probe, check=False).returncode == 0, "MinIO")
        client = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1")
        client.create_bucket(Bucket=BUCKET)
        for path in folder.glob("n*/*/*"):
            client.upload_file(str(path), BUCKET, str(path.relative_to(folder)))
        yield


def cases_of(cluster: Cluster, plain: Path, folder: Path, has_bucket: bool) -> Cases:
    def submit(*words: object) -> Callable[[], object]:
        return lambda: cluster.run("submit", "t", "--mirror", "never", *words)

    packed = folder / "whole.gz"
    from_bucket = {
        "s3": submit("--shared", f"s3://{BUCKET}/*/plain/*"),
        "s3-gzip": submit("--shared", f"s3://{BUCKET}/*/gzip/*"),
    }
    return {
        "local": submit("--local", folder / "{node}/plain/*"),
        "local-gzip": submit("--local", folder / "{node}/gzip/*"),
        "shared": submit("--shared", folder / "*/plain/*"),
        "shared-gzip": submit("--shared", folder / "*/gzip/*"),
        **(from_bucket if has_bucket else {}),
        "one-shared": submit("--shared", plain),
        "one-shared-gzip": submit("--shared", packed),
        "client": submit(plain),
        "client-gzip": submit(packed),
        "http": lambda: cluster.put(plain),
        "http-gzip": lambda: cluster.put(packed),
    }


def benchmark(options: argparse.Namespace, clusters: list[Cluster], folder: Path) -> None:
    expected = clusters[0].digest("sort", options.input)
    megabytes = options.input.stat().st_size / 1e6
    cases = {cluster: cases_of(cluster, options.input, folder, bool(options.minio)) for cluster in clusters}
    for name in options.cases or cases[clusters[0]]:
        rates, cpu = defaultdict(list), defaultdict(list)
        for cluster in clusters * options.rounds:
            start, cpu_before = time.perf_counter(), cluster.cpu_seconds()
            cases[cluster][name]()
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
    parser.add_argument("--files", type=int, default=8, help="for each node, that FILE is cut into")
    parser.add_argument("--minio", type=Path, metavar="PROGRAM", help="time S3 too; needs boto3 and curl")
    parser.add_argument("--cases", type=lambda text: text.split(","), help="as in the output; default: all")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=4, help="and cores, of each node")
    parser.add_argument("--memory", default="2G", help="of each node")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--work", default="/dev/shm", help="the folder for the nodes' disks")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder, contextlib.ExitStack() as stack:
        files = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.input.parent))) / "files"
        prepare_files(options, files)
        roots = [options.input.parent]
        if options.minio:
            stack.enter_context(bucket_of(files, options.minio, Path(folder)))
            roots.append(f"s3://{BUCKET}")
        clusters = [
            stack.enter_context(started(Cluster(binary, Path(folder) / str(at)), options, roots))
            for at, binary in enumerate(options.binary or [str(PROGRAM)])
        ]
        benchmark(options, clusters, files)


if __name__ == "__main__":
    main()
