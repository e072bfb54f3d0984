"""The benchmark rig's own instruments: the check of answers, the caps and the kernel's count."""

import json
import os
import shutil
import sys
import time

import pytest

from bench.rig import testbed, traffic
from bench.rig.answers import add_up, check_parts, summarize
from bench.rig.shell import BUILD, BenchError, background, run

RECEIVER = """
import socket
with socket.create_server(("", 9)) as server:
    print(flush=True)
    with server.accept()[0] as peer:
        while peer.recv(65536):
            pass
"""
SENDER = """
import socket, sys, time
start = time.monotonic()
with socket.create_connection((sys.argv[1], 9), timeout=20) as peer:
    print(time.monotonic() - start)
    peer.sendall(bytes(int(sys.argv[2])))
    peer.shutdown(socket.SHUT_WR)
    peer.recv(1)
"""


def printers(*texts):
    return [["printf", text] for text in texts]


def test_the_check_accepts_only_the_sorted_input():
    expected = add_up(summarize(printers(r"b\n\377\n", r"a\nb\n\n")))
    check_parts(printers(r"\na\nb\n", "", r"b\n\377\n"), expected)
    for complaint, parts in [
        ("the output has", [r"\na\nb\n\377\n"]),
        ("the output has", [r"\na\nb\nc\n\377\n"]),
        ("out of order", [r"\n\377\na\nb\nb\n"]),
        ("ends after", [r"\nb\n", "", r"a\nb\n\377\n"]),
    ]:
        with pytest.raises(BenchError, match=complaint):
            check_parts(printers(*parts), expected)
    with pytest.raises(BenchError, match="exited with 1"):
        check_parts([*printers(r"\na\nb\nb\n\377\n"), ["false"]], expected)


@pytest.mark.parametrize("cuts", [(), (1,), (2, 3), (1, 1, 2, 3, 4, 5), (4,)])
def test_the_check_finds_d_however_the_keys_are_cut(cuts):
    keys = ["", "abcd", "abcxyz", "abcxyz", "abd123", "b12"]
    parts = ["".join(key + r"\n" for key in keys[a:b]) for a, b in zip((0, *cuts), (*cuts, None))]
    assert check_parts(printers(*parts), add_up(summarize(printers(*parts)))) == 0 + 4 + 6 + 6 + 3 + 1


def test_a_chain_of_nights_is_timed_and_checked(tmp_path):
    nights = "first,appended,merge,merge-remove,moved,unchanged,new"
    rig = [sys.executable, "-m", "bench.rig", "--loopback", "--nodes", "3", "--size", "3M"]
    files = ["--disk", tmp_path, "--json", tmp_path / "json"]
    run(["env", "-C", BUILD.parent, *rig, *files, "--nights", nights, "--gzip", "--reads"])
    figures = json.loads((tmp_path / "json").read_text())
    sizes = [trial["input_bytes"] for trial in figures["trials"]]
    assert sizes[0] < sizes[1] < sizes[2] != sizes[3] != sizes[4] == sizes[5] != sizes[6]
    assert all(min(trial["disk_bytes"]) > 0 for trial in figures["trials"])
    assert len(figures["reads"]) == 1


@pytest.mark.parametrize(
    ("links", "tools"),
    [
        (testbed.Links(10, 0, 0, "cubic"), []),
        (testbed.Links(100, 10, 0, "cubic"), []),
        (testbed.Links(10, 0, 20, "cubic"), ["vde_switch", "wirefilter"]),
    ],
)
def test_links_are_capped_counted_and_removed(links, tools, tmp_path):
    if os.geteuid() != 0 or not all(map(shutil.which, ["ip", "tc", "nft", *tools])):
        pytest.skip(f"needs root, iproute2, nftables {' '.join(tools)}")
    size = 1_000_000
    with testbed.build_testbed([min(os.sched_getaffinity(0))] * 2, links, tmp_path) as bed, bed.capped():
        sender, receiver = bed.nodes
        traffic.reset_payload_counts(bed)
        with background(
            receiver.wrap([sys.executable, "-c", RECEIVER]), tmp_path / "log", pipes=True
        ) as peer:
            assert peer.stdout and peer.stdout.readline()
            start = time.monotonic()
            connect_s = float(run(sender.wrap([sys.executable, "-c", SENDER, receiver.address, str(size)])))
            assert time.monotonic() - start > size * 8 / 10e6
        assert connect_s >= links.round_trip_ms / 1000
        # The queue of a shared uplink overflows, and what is sent again counts again.
        extra = traffic.payload_bytes(bed) - size
        assert 0 <= extra <= 1448 * traffic.retransmitted_segments(bed)
    assert bed.client.namespace not in run(["ip", "netns"])
