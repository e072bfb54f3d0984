"""The benchmark for real hosts, on three network namespaces."""

import contextlib
import json
import os
import shutil
import sys

import pytest

from bench.rig import testbed
from bench.rig.shell import BUILD, BenchError, background, run, wait_until


def step(name, **options):
    words = [f"--{option.replace('_', '-')}={value}" for option, value in options.items()]
    return ["env", "-C", BUILD.parent, sys.executable, "-m", "bench.hosts", name, *words]


def test_a_job_is_timed_and_its_table_checked(tmp_path):
    if os.geteuid() != 0 or not shutil.which("ip"):
        pytest.skip("needs root and iproute2")
    cores = sorted(os.sched_getaffinity(0)) * 3
    shared = {"cluster": tmp_path / "cluster", "input_root": tmp_path / "input"}
    own = [{"work": tmp_path / f"work{index}", "out": tmp_path / f"out{index}"} for index in range(3)]
    inputs = [tmp_path / f"input/n{index}" for index in range(3)]
    with contextlib.ExitStack() as stack:
        links = testbed.Links(0, 0, 0, "cubic")
        bed = stack.enter_context(testbed.build_testbed(cores[-3:], links, tmp_path))
        (tmp_path / "hosts").write_text("\n".join(host.address for host in bed.nodes))
        run(step("init", hosts=tmp_path / "hosts", work=tmp_path / "work", **shared))
        for index, host in enumerate(bed.nodes):
            run(step("input", input=inputs[index], index=index, count=3, size="3M"))
            serve = step("serve", index=index, interface="eth0", **shared, **own[index])
            stack.enter_context(background(host.wrap(serve), tmp_path / "log"))
        wait_until((tmp_path / "work0/pid").exists, "the first node")
        assert "Ranges done" in run(bed.client.wrap(step("job", input=tmp_path / "input/{node}", **own[0])))
        for index in range(3):
            run(bed.client.wrap(step("read", inputs=inputs[index], index=index, count=3, **own[index])))
        for index, host in enumerate(bed.nodes):
            wait_until(lambda: (own[index]["out"] / "counters.txt").read_text().count("\n") > 1, "counters")
            run(step("stop", **own[index]))
            wait_until(lambda: not host.pids(), "the host's processes to end")

    summary = step("summary", results=tmp_path / "out{index}", count=3, mbit=100)
    assert "order, digest and D are right" in run(summary)
    read = json.loads((tmp_path / "out1/read.json").read_text())
    read["inputs"][0]["digest"] += 1
    (tmp_path / "out1/read.json").write_text(json.dumps(read))
    with pytest.raises(BenchError, match="wrong answer"):
        run(summary)
