"""The timing of a large cluster, on a few live nodes in a cluster file with thousands of entries."""

import json
import socket
import subprocess
import time

import pytest
from cluster_fixture import PIN_SECONDS, wait_until
from sorted_keys import as_lines, read, submit, urls

ENTRIES = 2800


@pytest.fixture
def large(make_hosts, request):
    """Five nodes run. The other entries name a port that is held here, so calls to them are refused."""
    hosts = make_hosts(5)
    hosts.kill(*range(5))
    with socket.socket() as held:
        held.bind(("0.0.0.0", 0))
        port = held.getsockname()[1]
        for file in [hosts.file, *map(hosts.file_of, range(5))]:
            cluster = json.loads(file.read_text())
            for at in range(5, getattr(request, "param", ENTRIES)):
                address = f"127.0.{1 + at // 250}.{1 + at % 250}:{port}"
                cluster["nodes"].append(dict(name=f"n{at}", machine=f"m{at}", address=address, dir=f"n{at}"))
            file.write_text(json.dumps(cluster))
        hosts.start(*range(5))
        hosts.await_healthy()
        yield hosts


def number(name):
    return int(name[1:])


def test_a_load_and_a_reader_outlive_a_change_of_leader(large):
    old, new = urls(200_000), urls(1000, seed=2)
    submit(large, "t", "--keep", 1, keys=old)
    with large.spawn("cat", "t") as reader, large.spawn("load", "d", stdin=subprocess.PIPE) as load:
        first = reader.stdout.read(1)
        submit(large, "t", "--from-scratch", "--mirror", "before-commit", keys=new)
        load.stdin.write(as_lines(old))
        load.stdin.flush()
        wait_until(lambda: b"loading" in large.run("job", "list").stdout, "the load to begin")
        large.kill(number(large.status()["leader"]))
        killed = time.monotonic()

        def has_served_for_longer_than_a_pin():
            assert b"loading" in large.run("job", "list").stdout
            return time.monotonic() - killed > PIN_SECONDS + 20

        wait_until(has_served_for_longer_than_a_pin, "pins to lapse unless renewed", timeout=90)
        assert load.communicate(timeout=60) and load.returncode == 0
        same = first + reader.stdout.read() == as_lines(sorted(old))
        assert (reader.wait(timeout=60), reader.stderr.read(), same) == (0, b"", True)
    assert read(large, "t") == sorted(new)


@pytest.mark.timed
@pytest.mark.parametrize("large", [320], indirect=True)
def test_a_silent_node_and_no_other_is_lost_within_the_silence_limit(large):
    silence_limit_ms = 8320
    leader = number(large.status()["leader"])
    keepers = json.loads(large.file.read_text())["keepers"]
    silent = max(set(range(5)) - {leader}, key=lambda node: f"n{node}" not in keepers)
    large.pause(silent)
    paused_ms = time.time() * 1000

    def verdicts():
        lines = [json.loads(line) for line in large.log(leader).splitlines() if '"node_lost"' in line]
        return [line for line in lines if line["unix_ms"] > paused_ms]

    (verdict,) = wait_until(verdicts, "the verdict")
    assert verdict["message"].startswith(f"n{silent} ")
    assert verdict["unix_ms"] - paused_ms < silence_limit_ms + 200
