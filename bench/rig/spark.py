"""Spark standalone on the testbed: a worker on each node, the master and the driver beside the client.

Spark gets the better of every doubt. Its master and driver use no node's core, its traffic is not
encrypted, and its output is one copy, never synced.
"""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from .shell import BenchError, Command, background, run, wait_until
from .testbed import CLIENT_ADDRESS, Testbed
from .trial import Trial
from .workload import Workload

HERE = Path(__file__).resolve().parent
MASTER = "spark://client:7077"

# The fastest of those tried; journal/spark.md has the rest.
TUNING = {
    "spark.bench.slots": "2",  # tasks at a time on a node's one core
    "spark.bench.output": "none",
    "spark.bench.presort": "false",
    "spark.bench.java": "-XX:+UseSerialGC -Xms2g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages",
    "spark.executor.memory": "2g",
    "spark.sql.shuffle.partitions": "512",
    "spark.sql.files.maxPartitionBytes": "128m",
    "spark.sql.adaptive.enabled": "false",
    "spark.sql.optimizer.excludedRules": "org.apache.spark.sql.catalyst.optimizer.EliminateSorts",
    "spark.io.compression.codec": "zstd",
    "spark.io.compression.zstd.level": "1",
    "spark.io.compression.zstd.bufferSize": "256k",
    "spark.shuffle.file.buffer": "256k",
    "spark.shuffle.checksum.enabled": "false",
    "spark.hadoop.io.file.buffer.size": "262144",
    "spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version": "2",
}

FAIRNESS = {
    "spark.hadoop.fs.file.impl": "ShardFileSystem",
    "spark.locality.wait": "1h",  # a map task waits for the node that has its shard
    "spark.shuffle.reduceLocality.enabled": "false",
    "spark.sql.files.openCostInBytes": "1t",  # so that no task reads two nodes' shards
    "spark.task.maxFailures": "1",
    "spark.scheduler.minRegisteredResourcesRatio": "1",
    "spark.scheduler.maxRegisteredResourcesWaitingTime": "300s",
    "spark.ui.enabled": "false",
}


@dataclass
class Spark:
    driver: "subprocess.Popen[str]"
    work: Path
    name: str = "spark"

    def sort(self, trial: Trial) -> None:
        self._order("sort")

    def settle(self, trial: Trial) -> bool:
        return False

    def part_readers(self) -> Sequence[Command]:
        return [["zstd", "-dcf", part] for part in sorted((self.work / "output").glob("part-*"))]

    def discard(self) -> None:
        shutil.rmtree(self.work / "output")
        self._order("collect")

    def _order(self, order: str) -> None:
        (self.work / "orders").write_text(order)
        self.await_idle()

    def await_idle(self) -> None:
        assert self.driver.stdout
        said = ""
        for line in self.driver.stdout:
            if line == "idle\n":
                return
            said += line
        raise BenchError("Spark failed:\n" + (said[:4000] or (self.work / "driver.log").read_text()[-4000:]))


def _environment(tools: Path, testbed: Testbed, work: Path) -> dict[str, str]:
    """Compiles the file system class, and names the hosts so that Java asks no name server."""
    home = run([tools / "python3", "-c", "import pyspark; print(pyspark.__path__[0])"]).strip()
    run([tools / "javac", "-proc:none", "-cp", f"{home}/jars/*", "-d", work, HERE / "ShardFileSystem.java"])
    hosts = [f"{node.address} n{index}" for index, node in enumerate(testbed.nodes)]
    hosts += [f"{CLIENT_ADDRESS} client", f"127.0.0.1 localhost {os.uname().nodename}"]
    (work / "hosts").write_text("\n".join(hosts) + "\n")
    return {
        "PATH": f"{tools}:{os.environ['PATH']}",
        "JAVA_HOME": str((tools / "java").resolve().parents[1]),
        "JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={work / 'hosts'} -Djava.net.preferIPv4Stack=true",
        "SPARK_HOME": home,
        "SPARK_DIST_CLASSPATH": str(work),
        "SPARK_LOCAL_DIRS": str(work),
        "SPARK_LOCAL_HOSTNAME": "client",
        "SPARK_LOCAL_IP": CLIENT_ADDRESS,
    }


def _submit_command(settings: Mapping[str, str], nodes: int, workload: Workload, work: Path) -> Command:
    derived = {
        "spark.cores.max": str(nodes * int(settings["spark.bench.slots"])),
        "spark.executor.extraJavaOptions": settings["spark.bench.java"],
    }
    options = [f"--conf={key}={value}" for key, value in {**settings, **derived}.items()]
    job: Command = [HERE / "spark_job.py", workload.folder, work / "output", work / "orders"]
    return ["spark-submit", "--master", MASTER, *options, *job]


@contextlib.contextmanager
def start_spark(
    tools: Path, overrides: Mapping[str, str], testbed: Testbed, workload: Workload, work: Path
) -> Iterator[Spark]:
    """`tools` is the bin folder of an environment with pyspark and a JDK. Yields with warm JVMs."""
    os.mkfifo(work / "orders")  # spark-submit does not pass its input on
    settings = {**TUNING, **overrides, **FAIRNESS}
    environment = _environment(tools, testbed, work)
    with contextlib.ExitStack() as stack:
        master = ["spark-class", "org.apache.spark.deploy.master.Master", "--host", "client"]
        stack.enter_context(background(testbed.client.wrap(master), work / "master.log", environment))
        wait_until(lambda: "ALIVE" in (work / "master.log").read_text(), "Spark's master")
        for index, node in enumerate(testbed.nodes):
            folder = work / f"n{index}"
            own = {
                "SPARK_LOCAL_HOSTNAME": f"n{index}",
                "SPARK_LOCAL_IP": node.address,
                "SPARK_LOCAL_DIRS": str(folder),
                "SPARK_WORKER_DIR": str(folder),
                "SPARK_WORKER_CORES": settings["spark.bench.slots"],
            }
            worker = node.wrap(["spark-class", "org.apache.spark.deploy.worker.Worker", MASTER])
            stack.enter_context(background(worker, work / f"n{index}.log", environment | own))
        submit = testbed.client.wrap(_submit_command(settings, len(testbed.nodes), workload, work))
        spark = Spark(stack.enter_context(background(submit, work / "driver.log", environment, True)), work)
        spark.await_idle()
        spark.sort(Trial("warm-up"))
        spark.discard()
        yield spark
