"""What a host does. Each keeps its results in a folder of its own, which `summary` reads."""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from ..rig.answers import add_up, summarize
from ..rig.shell import BenchError, Command, run, run_pipeline, wait_until
from .counters import record

TABLE = "bench"


def _command(options: Namespace, *words: str | Path) -> Command:
    return ["env", f"PREFIXSORT_CLUSTER={options.work / 'cluster/cluster.json'}", options.binary, *words]


def _totals_of(folder: Path) -> Path:
    return folder.with_name(folder.name + ".totals.json")


def init(options: Namespace) -> None:
    """Once, anywhere: writes the cluster's folder, which every host needs a copy of."""
    hosts = options.hosts.read_text().split()
    lines = [host + f" rack=r{at % options.racks}" * (options.racks > 1) for at, host in enumerate(hosts)]
    folders: Command = ["--dir", options.cluster, "--data-dir", options.work / "data"]
    settings: Command = ["--memory", options.memory, "--input-root", options.input_root]
    options.cluster.parent.mkdir(parents=True, exist_ok=True)
    listed = options.cluster.with_suffix(".hosts")
    listed.write_text("\n".join(lines) + "\n")
    run([options.binary, "cluster", "init", "--hosts", listed, *folders, *settings])


def write_input(options: Namespace) -> None:
    """On each host: generates its shard, unless the folder has files already, and counts its keys."""
    options.input.mkdir(parents=True, exist_ok=True)
    if not any(options.input.iterdir()):
        shard = ["--shards", str(options.count), "--shard", str(options.index), "--seed", options.seed]
        generate: Command = [options.binary, "gen", options.kind, "--size", options.size, *shard]
        run_pipeline([generate], output=options.input / f"keys-{options.index}.txt")
    totals = add_up(summarize([["cat", path] for path in options.input.iterdir()]))
    _totals_of(options.input).write_text(json.dumps(dataclasses.asdict(totals)))


def serve(options: Namespace) -> None:
    """On each host, in the background: runs an empty node and records counters, until `stop`."""
    options.work.mkdir(parents=True)
    shutil.copytree(options.cluster, options.work / "cluster")
    options.out.mkdir(parents=True, exist_ok=True)
    os.sync()
    for path in options.input_root.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with (options.work / "node.log").open("w") as log:
        command = _command(options, "node", "--name", f"n{options.index}")
        with subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True) as node:
            (options.work / "pid").write_text(str(node.pid))
            record(node.pid, options.interface, options.out / "counters.txt")


def _is_ready(options: Namespace) -> bool:
    try:
        status = json.loads(run(_command(options, "cluster", "status", "--json")))
    except BenchError:
        return False
    return all(member["state"] == "up" for member in status["nodes"] + status["etcd"])


def job(options: Namespace) -> None:
    """On one host: submits or merges every host's input, and waits for the mirror."""
    wait_until(lambda: _is_ready(options), "the cluster to come up", 300)
    name = f"job-{len(list(options.out.glob('job-*.report.json')))}"
    report = options.work / "report.json"
    words: Command = ["merge" if options.merge else "submit", TABLE, "--local", options.input / "*"]
    start = time.monotonic()
    run(_command(options, *words, "--mirror", options.mirror, "--report", report))
    print(f"its client waited {time.monotonic() - start:.1f} s", flush=True)
    job_id = json.loads(report.read_text())["job"]
    if options.mirror != "never":
        run(_command(options, "job", "wait", job_id, "--mirrored"))
    (options.out / f"{name}.report.json").write_text(run(_command(options, "job", "report", job_id)))
    if "explain" in run([options.binary, "job", "--help"]):
        explain = _command(options, "job", "explain", job_id)
        (options.out / f"{name}.explain.json").write_text(run([*explain, "--json"]))
        (options.out / f"{name}.explain.txt").write_text(text := run(explain))
        print(text)


def read_back(options: Namespace) -> None:
    """On each host: reads its share of the table's parts. Name all input that went into the table."""
    # `ls TABLE` has the leader describe every range, which hundreds of hosts at once would wait minutes for.
    tables = json.loads(run(_command(options, "ls", "--json")))["tables"]
    count = next(table["parts"] for table in tables if table["name"] == TABLE)
    numbers = range(options.index, count, options.count)
    parts = summarize([_command(options, "cat", TABLE, "--part", str(number)) for number in numbers], 2)
    found = {
        "inputs": [json.loads(_totals_of(folder).read_text()) for folder in options.inputs],
        "parts": dict(zip(numbers, map(dataclasses.asdict, parts))),
    }
    (options.out / "read.json").write_text(json.dumps(found))


def stop(options: Namespace) -> None:
    """On each host: ends its node and etcd member, and deletes their data."""
    pid = int((options.work / "pid").read_text())
    with contextlib.suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), "the node to end")
    log = (options.work / "node.log").read_bytes()
    (options.out / "node.log").write_bytes(log[-options.log_bytes :])
    shutil.rmtree(options.work)
