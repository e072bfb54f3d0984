"""One node answers, but does not get on with what it is sent. It must cost the others only seconds."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import Fault, Healing, cannot_dial, empty_disk, kill_node, pause_node, power_loss, strike
from .inputs import make_keys
from .later import bulky_nights
from .network import LINK_MBIT, tool
from .record import Event, await_true
from .scenarios import FIRST, SECOND, Scenario, expect, expect_table, follower, held
from .testbed import Node, Testbed

SOON_S = 15
LARGE = ("tail", 7, 24 << 20)


def hung_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    with held([node], "/scratch/"):
        yield


def crawling_link(bed: Testbed, node: Node, dice: Random) -> Healing:
    """It sends one of these chunks in about a minute. Its queue is short, so it answers in time."""
    bucket = "root tbf rate 200kbit burst 128k limit 10k".split()
    tool(*bed.network.enter(node.machine), "tc", "qdisc", "replace", "dev", "eth0", *bucket)
    yield
    bed.network.cap(node.machine, LINK_MBIT)


def expect_soon(done: Event, what: str) -> None:
    taken = done["end"] - done["start"]
    expect(done["code"] == 0 and taken < SOON_S, f"{what} took {taken:.0f} s: {done['errors']}")


def uploads_go_round(fault: Fault) -> Scenario:
    """Each kind of upload in turn. The fault lasts until all have returned."""

    def play(bed: Testbed, client: Client) -> None:
        node = follower(bed)
        sound = [other for other in bed.nodes if other is not node]
        names = ",".join(other.name for other in sound)
        with strike(bed, fault, node, Random(0)):
            expect_soon(client.load(LARGE), "a load")
            expect_soon(client.load(SECOND, True, "--nodes", names, holders=sound), "a local load")
            upload = client.submit("u", FIRST, "upload", "--detach")
            expect_soon(upload, "an upload")
            listed = client.submit("r", FIRST, "shared", "--detach", removed=make_keys(FIRST)[::2])
            expect_soon(listed, "a list")
        client.await_everyone()
        for table, done in (("u", upload), ("r", listed)):
            expect(client.job("wait", done["job"])["code"] == 0, f"the job of {table} did not commit")
            expect_table(client, table, done["job"])
        expect_table(client, "t", client.submit("t", LARGE, "dataset")["job"])
        expect_table(client, "l", client.submit("l", SECOND, "dataset", holders=sound)["job"])

    return play


def jobs_go_round_a_hung_disk(bed: Testbed, client: Client) -> None:
    """The node's attempts never return, not even once they have lost their races."""
    node = follower(bed)
    with strike(bed, hung_disk, node, Random(0)):
        jobs = {table: client.submit(table, FIRST, "shared", "--detach")["job"] for table in "abc"}
        for job in jobs.values():
            await_true(lambda: client.poll("job", "status", job)["state"] == "committed", "a commit")
            client.job("wait", job)
    for table, job in jobs.items():
        expect_table(client, table, job)


def moves_wait_for_a_hung_disk(bed: Testbed, client: Client) -> None:
    """A node returns empty, and its disk hangs under the copies that are moved to it."""
    node = follower(bed)
    for table in "abcd":
        client.job("wait", client.submit(table, FIRST, "shared")["job"], "--mirrored")
    bed.destroy(node.machine)
    await_true(lambda: client.state_of(node) == "down", "the loss to be noticed")
    client.await_two_copies()
    with held([node], ".upload"):
        client.await_everyone()
        await_true(node.disk.sprung, "a move to begin")
        for _ in range(3):
            expect_soon(client.load(SECOND), "a load")
            client.run("rm_dataset", "rm", "--dataset", f"d{SECOND[1]}")
    for table in "abcd":
        client.cat(table)


def repairs_go_round_a_hung_disk(bed: Testbed, client: Client) -> None:
    """Each table sends its own repairs to the hung node, which are more than a node has workers."""
    for table in "abcdef":
        client.job("wait", client.submit(table, FIRST, "shared")["job"], "--mirrored")
    hung, lost = [node for node in bed.nodes if node is not bed.leader()][-2:]
    with held([hung], ".upload"):
        bed.destroy(lost.machine)
        await_true(hung.disk.sprung, "a repair to reach the hung node")
        expect_soon(client.load(SECOND), "a load")
        client.await_two_copies()
    for table in "abcdef":
        client.cat(table)


def nights_with_a_hung_disk(fault: Fault) -> Scenario:
    """Each night is submitted while one disk hangs, and that node is then struck before it has done much."""

    def play(bed: Testbed, client: Client) -> None:
        chain, nights = bulky_nights(client)
        for _, start in nights:
            node = follower(bed)
            with contextlib.ExitStack() as active:
                with held([node], "/scratch/"):
                    expect_soon(start(), "a night's submit")
                    await_true(node.disk.sprung, "the disk to hang", 0.01)
                    active.enter_context(strike(bed, fault, node, Random(0)))
                time.sleep(2)
            client.await_everyone()
            chain.report()
            expect_table(client, "t", chain.job)

    return play


def thin_links_are_no_hang(client_side: bool) -> Scenario:
    """Every chunk takes far longer than a hung node is given, and none may be sent twice."""

    def play(bed: Testbed, client: Client) -> None:
        bucket = "root tbf rate 1mbit burst 128k limit 100k".split()
        for machine in bed.machines:
            place = [] if client_side else bed.network.enter(machine)
            link = f"link{machine}" if client_side else "eth0"
            tool(*place, "tc", "qdisc", "replace", "dev", link, *bucket)
        job = client.submit("t", ("tail", 7, 12 << 20), "upload", "--detach")["job"]
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
            if client_side:
                tool("tc", "qdisc", "del", "dev", f"link{machine}", "root")
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        repeated = client.job("report", job)["json"]["repeated_bytes"]
        expect(repeated == 0, f"{repeated} bytes were sent again")
        expect_table(client, "t", job)

    return play


def all_disks_are_slow(bed: Testbed, client: Client) -> None:
    """Each sync takes longer than a hung node is first given, and there is no better node."""
    with ThreadPoolExecutor(1) as pool:
        pending = pool.submit(client.load, ("url", 7, 200_000))
        while not pending.done():
            with held(bed.nodes, ".upload"):
                time.sleep(7)
            time.sleep(0.01)
    expect_table(client, "t", client.submit("t", ("url", 7, 200_000), "dataset")["job"])


def client_and_leader_die(bed: Testbed, client: Client) -> None:
    """The dead upload is ahead in the table's queue. A live one, which is ahead in another's, must stay."""

    def start(table: str) -> "subprocess.Popen[bytes]":
        words = [str(bed.setup.binary), "submit", table, "--cluster", str(bed.file)]
        upload = subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        assert upload.stderr and upload.stderr.readline()
        return upload

    with start("t") as dead, start("live") as live:
        words = ["submit", "live", "/dev/null", "--allow-empty", "--detach"]
        client.run("queued", *words)
        with strike(bed, kill_node, bed.leader(), Random(0)):
            dead.kill()
            await_true(lambda: client.poll("cluster", "status")["leader"], "a new leader")
            done = client.submit("t", FIRST, "upload")
        expect_soon(done, "the next job")
        expect(b"as version 1" in live.communicate(b"key\n")[1], "the live upload lost its place")
    client.await_everyone()
    expect_table(client, "t", done["job"])


def local_load_waits(fault: Fault, under_way: bool) -> Scenario:
    """For a node that is away from the start, or goes once some of its chunks have been stored."""

    def play(bed: Testbed, client: Client) -> None:
        node = follower(bed)
        with contextlib.ExitStack() as active, ThreadPoolExecutor(1) as pool:
            if under_way:
                bed.network.cap(node.machine, 4)
                pending = pool.submit(client.load, LARGE, True)
                own = f"chunk-{bed.nodes.index(node) << 32 | 2:x}-0"
                await_true(lambda: any(path.name == own for path in node.disk.files()), own, 0.01)
            active.enter_context(strike(bed, fault, node, Random(0)))
            if not under_way:
                await_true(lambda: client.state_of(node) == "down", "the node to be missed")
                pending = pool.submit(client.load, LARGE, True)
            time.sleep(10)
            expect(not pending.done(), "the load did not wait")
            active.close()
            bed.network.cap(node.machine, LINK_MBIT)
            client.await_everyone()
            expect(node.name in pending.result()["errors"], "the load did not say whom it waited for")
        expect_table(client, "t", client.submit("t", LARGE, "dataset")["job"])

    return play


CASES: dict[str, Scenario] = {
    f"stall_{fault.__name__}": uploads_go_round(fault)
    for fault in (hung_disk, crawling_link, cannot_dial)
}
CASES |= {
    f"stall_{play.__name__}": play
    for play in (
        jobs_go_round_a_hung_disk,
        moves_wait_for_a_hung_disk,
        repairs_go_round_a_hung_disk,
        all_disks_are_slow,
        client_and_leader_die,
    )
}
CASES |= {f"stall_thin_links_of_{at}": thin_links_are_no_hang(at == "client") for at in ("client", "nodes")}
CASES |= {
    f"stall_local_load_{fault.__name__}_{moment}": local_load_waits(fault, moment == "midway")
    for fault in (kill_node, pause_node)
    for moment in ("before", "midway")
}
CASES |= {f"stall_nights_{f.__name__}": nights_with_a_hung_disk(f) for f in (empty_disk, power_loss)}
CLUSTERS = {"stall_repairs_go_round_a_hung_disk": (5, 5)}
