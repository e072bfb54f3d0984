"""Posts a second, and their waits, when many writers append to one table. The table is checked after."""

import argparse
import http.client
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from bench.rig.answers import add_up, summarize
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.traffic import cpu_seconds


def write(address: str, token: str, fresh: list[bytes], seed: str, end: float) -> list[tuple[float, bytes]]:
    """Each post's wait and lines."""
    dice, connection, posts = Random(seed), http.client.HTTPConnection(address), []
    while (began := time.monotonic()) < end:
        body = b"".join(b"%s?%x\n" % (line, dice.getrandbits(32)) for line in dice.sample(fresh, 100))
        connection.request("POST", "/v1/tables/t/append", body, {"Authorization": f"Bearer {token}"})
        answer = (response := connection.getresponse()).read()
        if response.status != 200:
            raise BenchError(f"a post got {response.status}: {answer!r}")
        posts.append((time.monotonic() - began, body))
    return posts


def measure(options: argparse.Namespace, work: Path) -> None:
    binary, file = options.binary, work / "cluster" / "cluster.json"
    cluster, given = json.loads(file.read_text()), work / "given"
    token = (file.parent / cluster["secrets"] / "token").read_text().strip()
    addresses = [node["http_address"] for node in cluster["nodes"]]
    pids = [int(path.read_text().split()[0]) for path in file.parent.glob("run/node-*.pid")]
    given.write_bytes(subprocess.check_output([binary, "gen", options.kind, "--bytes", options.size]))
    run([binary, "submit", "t", "--shared", given, "--mirror", "before-commit", "--cluster", file])
    fresh = subprocess.check_output([binary, "gen", options.kind, "--bytes=20M", "--seed=2"]).splitlines()
    for turn, writers in enumerate(options.writers):
        began, cpu = time.monotonic(), cpu_seconds(pids)
        with ThreadPoolExecutor(writers) as pool:
            futures = [
                pool.submit(
                    write, addresses[at % len(pids)], token, fresh, f"{turn} {at}", began + options.seconds
                )
                for at in range(writers)
            ]
        posts = sorted(post for future in futures for post in future.result())
        seconds, cpu = time.monotonic() - began, cpu_seconds(pids) - cpu
        pages = max(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
        print(
            f"{writers} writers: {len(posts) / seconds:.0f} posts a second,"
            f" median {posts[len(posts) // 2][0]:.3f} s,"
            f" 99th percentile {posts[len(posts) * 99 // 100][0]:.3f} s; {cpu / seconds:.1f} cores busy,"
            f" {len(list(file.parent.glob('n*/**/*')))} files, the largest node has {pages >> 8} MiB",
            flush=True,
        )
        with given.open("ab") as out:
            out.writelines(body for _, body in posts)
    due, found = (
        add_up(summarize([one])) for one in (["cat", given], [binary, "cat", "t", "--cluster", file])
    )
    if due != found:
        raise BenchError(f"the table has {found}, not {due}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    parser.add_argument("--nodes", default="16")
    parser.add_argument("--kind", default="urls")
    parser.add_argument("--size", default="1G", help="of the table at first")
    parser.add_argument("--writers", type=int, nargs="+", default=[20, 400], help="in each turn")
    parser.add_argument("--seconds", type=float, default=20, help="of each turn")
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
