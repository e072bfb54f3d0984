"""Times a whole backup and a restore against the links and the store, and sizes the backups of later nights.

It takes the options of bench.rig. The store is in the client's namespace, whose own link has no cap."""

import argparse
import contextlib
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.rig.answers import add_up, check_parts, summarize
from bench.rig.options import parse_options
from bench.rig.printing import link_seconds
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, Command, background, run, wait_until
from bench.rig.testbed import CLIENT_ADDRESS, Links, Testbed, build_testbed
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload


def start_minio(stack: contextlib.ExitStack, testbed: Testbed, folder: Path) -> None:
    """Each folder inside is a bucket. This process's environment then points at it."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    user, password, endpoint = "bench", "not-a-secret", f"http://{CLIENT_ADDRESS}:9000"
    os.environ.update(AWS_ENDPOINT_URL_S3=endpoint, AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password)
    settings = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password, "HOME": str(folder.parent)}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    server = testbed.client.wrap([BUILD / "minio/bin/minio", "server", folder])
    stack.enter_context(background(server, folder.parent / "minio.log", settings))
    probe = testbed.client.wrap(["sh", "-c", f"curl -fsI --noproxy '*' {endpoint}/minio/health/cluster; :"])
    wait_until(lambda: bool(run(probe)), "MinIO")


def size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def timed(product: Product, *words: str | Path) -> str:
    assert product.testbed
    with product.testbed.capped():
        start, cpu = time.monotonic(), cpu_seconds(product.pids)
        run(product.command(*words))
        return f"{time.monotonic() - start:.2f} s, {cpu_seconds(product.pids) - cpu:.1f} s of CPU"


def restore(product: Product, table: str, place: str, expected: Command) -> str:
    took = timed(product, "restore", table, place)
    parts = range(len(product.ask("ls", table, "--json")["parts"]))
    check_parts(
        [product.command("cat", table, f"--part={at}") for at in parts], add_up(summarize([expected]))
    )
    return took


def measure_whole(product: Product, place: str, store: Path, keys: Command) -> None:
    took, stored = timed(product, "backup", TABLE, place), size_of(store)
    link_s = link_seconds(stored, product.testbed) or 0
    print(f"backup: {took}; {stored / 1e6:.0f} MB, which take the links {link_s:.2f} s")
    print(f"restore: {restore(product, 'copy', place, keys)}; two copies take the links {2 * link_s:.2f} s")
    with tempfile.TemporaryDirectory(dir=store.parent.parent) as copy, ThreadPoolExecutor(16) as pool:
        start, files = time.monotonic(), [path for path in store.rglob("*") if path.is_file()]
        list(
            pool.map(
                run, [["dd", f"if={a}", f"of={copy}/{b}", "bs=1M", "conv=fsync"] for b, a in enumerate(files)]
            )
        )
        print(f"dd copies the store's files in {time.monotonic() - start:.2f} s", flush=True)


def measure_nights(product: Product, place: str, store: Path, nights: list[Path]) -> None:
    sizes = [size_of(store)]
    for added in nights:
        run(product.command("merge", TABLE, "--shared", added))
        took = timed(product, "backup", TABLE, place)
        sizes.append(size_of(store))
        followed = timed(product, "restore", "copy", place)
        if added in (nights[0], nights[-1]):
            print(f"night {len(sizes) - 1}: backup: {took}; a second site follows: {followed}", flush=True)
    shares = [100 * (after - before) / sizes[0] for before, after in zip(sizes, sizes[1:], strict=False)]
    print(
        f"a night adds {statistics.median(shares):.2f}% of the first backup, and at most {max(shares):.2f}%"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--s3", action="store_true", help="use build/stores in place of a folder")
    parser.add_argument("--merges", type=int, default=30, help="nights that add a hundredth each")
    own, sys.argv[1:] = parser.parse_known_args()
    options = parse_options()
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="psbench-", dir=options.disk)))
        (store := work / "store" / "bucket").mkdir(parents=True)
        # Each shard is an even sample of all keys.
        size = int(run(["numfmt", "--from=iec", options.size])) * (100 + own.merges) // 100
        shape = [f"--bytes={size}", f"--shards={100 + own.merges}", f"--seed={options.seed}"]
        run([BUILD / "prefixsort", "gen", options.kind, *shape, "--dir", keys := work / "keys"])
        nights = [path.rename(work / path.name) for path in sorted(keys.iterdir())[100:]]
        links = Links(options.mbit, options.uplink_mbit, options.round_trip_ms, options.congestion)
        testbed = stack.enter_context(build_testbed(options.cores, links, work, options.cores_each))
        if own.s3:
            start_minio(stack, testbed, store.parent)
        place = "s3://bucket/backups" if own.s3 else str(store)
        choices = ProductOptions(options.nodes, options.memory, "", "", options.cores_each, place)
        product = Product(
            "", options.binary[0], choices, testbed, Workload(work, work, add_up([]), 0), work / "c"
        )
        stack.enter_context(start_product(product))
        run(product.command("submit", TABLE, "--shared", keys / "*", "--mirror", "before-commit"))
        measure_whole(product, place, store, ["cat", *keys.iterdir()])
        if nights:
            measure_nights(product, place, store, nights)
            for table, what in (("copy", "nothing"), ("anew", "all nights")):
                print(
                    f"restore of {what}: {restore(product, table, place, ['cat', *keys.iterdir(), *nights])}"
                )


if __name__ == "__main__":
    main()
