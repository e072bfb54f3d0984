"""The cases that are too large for the test suite, on nodes with 64 MiB and one thread each.

    make tools && /usr/bin/python3 -m bench.limits SCRATCH CASE...

Each answer is checked by build/key_summary or by counting lines. SCRATCH needs up to 20 GB.
"""

import argparse
import contextlib
import json
import random
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parent.parent / "build"
MEMORY_BYTES = 64 << 20


def shell(script: str, folder: Path) -> str:
    prelude = f'PATH="{BUILD}:$PATH"; export PREFIXSORT_CLUSTER=cluster/cluster.json; '
    command = ["bash", "-eo", "pipefail", "-c", prelude + script]
    return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def cluster(folder: Path, nodes: int = 3) -> Iterator[None]:
    try:
        shell(f"prefixsort cluster up --dir cluster --nodes {nodes} --memory 64M --threads 1 2>log", folder)
        yield
    finally:
        shell("prefixsort cluster down 2>log", folder)


def write_packed(path: Path, blocks: Iterable[bytes]) -> None:
    with subprocess.Popen(["zstd", "-1", "-q", "-o", path], stdin=subprocess.PIPE) as packer:
        assert packer.stdin
        packer.stdin.writelines(blocks)


def submit(folder: Path, options: str) -> dict[str, Any]:
    shell(
        f"prefixsort submit t {options} --mirror never --report report.json 2>log || (cat log >&2; false)",
        folder,
    )
    report: dict[str, Any] = json.loads((folder / "report.json").read_text())
    nodes = report["per_node"]
    peak_bytes = max(node["peak_memory_bytes"] for node in nodes)
    print(
        f"{report['keys']} keys, {report['input_bytes'] / 1e9:.2f} GB, {report['seconds']:.1f} s, "
        f"CPU {sum(node['cpu_seconds'] for node in nodes):.1f} s, peak {peak_bytes / 2**20:.1f} MiB, "
        f"most received {max(node['received'] for node in nodes) / 2**30:.2f} GiB, "
        f"sorting {report['bytes']['sort']} of {report['sort_bound']}, {report['total_bytes']} in all",
        flush=True,
    )
    assert peak_bytes <= MEMORY_BYTES and report["bytes"]["sort"] <= report["sort_bound"]
    return report


def check_table(folder: Path, print_input: str) -> None:
    given = json.loads(shell(f"{print_input} | key_summary", folder))
    table = json.loads(shell("prefixsort cat t | key_summary", folder))
    assert table["ordered"] and all(table[field] == given[field] for field in ("keys", "bytes", "digest"))


def urls_on_one_node(size: str) -> Callable[[Path], None]:
    def run(folder: Path) -> None:
        shell(f"prefixsort gen --bytes {size} > in-n0", folder)
        with cluster(folder):
            submit(folder, "--local 'in-{node}'")
            check_table(folder, "cat in-n0")

    return run


def one_pair(folder: Path) -> None:
    """n0 has all keys, and they cross uncompressed, so what another node receives came from n0."""
    rng = random.Random(1)
    write_packed(
        folder / "in-n0", (b"%016x%s\n" % (rng.getrandbits(64), b"." * 4000) for _ in range(4_000_000))
    )
    with cluster(folder):
        report = submit(folder, "--local 'in-{node}' --optimize cpu")
        first, second = report["per_node"][1:]
        assert max(first["received"] - second["sent"], second["received"] - first["sent"]) > 4 << 30
        check_table(folder, "zstd -dc in-n0")


def large_count(folder: Path) -> None:
    count = 1400 << 20
    for node in range(3):
        write_packed(folder / f"in-n{node}", [b"\n" * (1 << 20)] * (count >> 20))
    with cluster(folder):
        report = submit(folder, "--local 'in-{node}'")
        assert report["keys"] == 3 * count > 1 << 32
        assert shell("prefixsort cat t | wc -lc", folder).split() == [str(3 * count)] * 2


def million_files(folder: Path) -> None:
    rng = random.Random(1)
    for outer in range(1000):
        (folder / "in" / str(outer)).mkdir(parents=True)
        for inner in range(1000):
            (folder / "in" / str(outer) / str(inner)).write_bytes(b"%x\n" % rng.getrandbits(160))
    with cluster(folder):
        submit(folder, "--shared 'in/*/*'")
        check_table(folder, "find in -type f -exec cat {} +")


def tiny_job_on_200_nodes(folder: Path) -> None:
    rng = random.Random(1)
    for node in range(200):
        (folder / f"in-n{node}").write_bytes(b"".join(b"%x\n" % rng.getrandbits(8000) for _ in range(100)))
    with cluster(folder, 200):
        submit(folder, "--local 'in-{node}'")
        check_table(folder, "cat in-n*")


def huge_twins(folder: Path) -> None:
    """Every origin has keys of 1 MiB in the same range."""
    rng = random.Random(1)
    stems = [rng.randbytes((1 << 19) - 1).hex().encode() for _ in range(2)]
    for node in range(48):
        (folder / f"in-n{node}").write_bytes(b"".join(b"%s%02d\n" % (stem, node) for stem in stems))
    with cluster(folder, 48):
        submit(folder, "--local 'in-{node}'")
        check_table(folder, "cat in-n*")


def three_jobs_with_huge_keys(folder: Path) -> None:
    """One job's sort then runs beside another's exchange."""
    rng = random.Random(1)
    for node in range(4):
        with (folder / f"in-n{node}").open("wb") as file:
            for _ in range(60):
                file.write(b"%s\n" % rng.randbytes(1 << 19).hex().encode())
                file.writelines(b"org,%d/%s\n" % (rng.randrange(10**7), b"x" * 300) for _ in range(3000))
    with cluster(folder, 4):
        jobs = [
            shell(f"prefixsort submit {name} --local 'in-{{node}}' --detach 2>log", folder) for name in "uv"
        ]
        submit(folder, "--local 'in-{node}'")
        for job in jobs:
            shell(f"prefixsort job wait {job.strip()} --mirrored 2>log", folder)
        for up in json.loads(shell("prefixsort cluster status --json", folder))["nodes"]:
            peak_kib = int(shell(f"awk '/VmHWM/ {{print $2}}' /proc/{up['pid']}/status", folder))
            print(f"{up['name']} peaked at {peak_kib / 1024:.1f} MiB")
            assert peak_kib << 10 <= MEMORY_BYTES
        check_table(folder, "cat in-n*")


CASES = {
    "tenfold": urls_on_one_node("640M"),
    "hundredfold": urls_on_one_node("6400M"),
    **{
        case.__name__: case
        for case in (
            one_pair,
            large_count,
            million_files,
            tiny_job_on_200_nodes,
            huge_twins,
            three_jobs_with_huge_keys,
        )
    },
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scratch", type=Path)
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments = parser.parse_args()
    for name in arguments.cases:
        with tempfile.TemporaryDirectory(prefix=f"{name}-", dir=arguments.scratch.resolve()) as folder:
            CASES[name](Path(folder))
        print(f"{name}: the answer is right", flush=True)


if __name__ == "__main__":
    main()
