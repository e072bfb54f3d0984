"""A user whose exports the nodes write, and a consumer who takes each as soon as it appears."""

import gzip
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from random import Random

from .client import Client, describe_keys
from .load import Load
from .record import await_true
from .s3 import BUCKET, Bucket
from .scenarios import expect

EXPORTED = "exported"


def visible_text(client: Client, bucket: Bucket | None, name: str) -> bytes | None:
    """None while the export has not appeared."""
    if bucket:
        if not bucket.keys(f"out/{name}/_SUCCESS"):
            return None
        files = {key: bucket.get(key) for key in bucket.keys(f"out/{name}/") if "-0" in key}
    elif (folder := client.bed.exports / name).exists():
        files = {path.name: path.read_bytes() for path in folder.glob("*-0*")}
    else:
        return None
    texts = (gzip.decompress(data) if key.endswith(".gz") else data for key, data in sorted(files.items()))
    return b"".join(texts)


def export_once(client: Client, bucket: Bucket | None, dice: Random) -> None:
    """Gives the same command until the export is there. What appears is recorded as a `cat`."""
    bed, name = client.bed, f"x{dice.getrandbits(48)}"
    target = [f"s3://{BUCKET}/out/{name}"] if bucket else [str(bed.exports / name), "--shared"]
    words = ["export", EXPORTED, *target, "--format", dice.choice(("text", "gzip", "zipnum"))]
    words += ["--parts", str(dice.choice((1, 5, 40)))]
    fields = {"words": words, "table": EXPORTED, "start": bed.record.now(), "code": 0, "errors": ""}

    def take() -> bool:
        if (text := visible_text(client, bucket, name)) is not None:
            bed.record.add("cat", **fields, **describe_keys(text))
        return text is not None

    def try_once() -> bool:
        limit_s = dice.uniform(0.05, 1) if dice.random() < 0.3 else None
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(client.run, "node export", *words, kill_after_s=limit_s, must_succeed=False)
            while wait([running], 0.05).not_done and not take():
                pass
        done, is_there = running.result(), take()
        expect(is_there or done["code"] != 0, f"export {name} succeeded, and is not there")
        outcome = "killed" if done.get("killed") else "failed" if done["code"] else "done"
        bed.record.add("tally", what=f"exports to {'S3' if bucket else 'a folder'} {outcome}")
        return is_there

    await_true(try_once, f"export {name}")
    shutil.rmtree(bed.exports / name, ignore_errors=True)


def exporter(load: Load, bucket: Bucket) -> None:
    dice = Random(f"exporter {load.seed}")
    while not load.over.wait(dice.uniform(0, 0.5)):
        export_once(load.client, dice.choice((bucket, None)), Random(dice.random()))
