"""Input that is not all there. A job sorts all of it or fails, and the table that it would replace stays."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .client import Client
from .faults import pause_node, recorded, strike
from .network import LINK_MBIT, address
from .record import Event, await_true
from .scenarios import FIRST, SECOND, Scenario, expect, expect_table, follower, held
from .testbed import Testbed

TONIGHT = ("tail", 12, 8 << 20)


def expect_refusal(done: Event, *names: object) -> None:
    expect(done["code"] == 1, f"`{done['words'][0]}` did without some of its input")
    for name in names:
        expect(str(name) in done["errors"], f"the error does not name {name}: {done['errors']}")
    expect("cluster drain" not in done["errors"], f"the error advises a drain: {done['errors']}")


def all_gone(files: list[Path]) -> None:
    for path in files:
        path.unlink()


def one_gone(files: list[Path]) -> None:
    files[0].unlink()


def emptied(files: list[Path]) -> None:
    files[0].write_bytes(b"")


def edited(files: list[Path]) -> None:
    """Under its old inode, size and time."""
    before = files[0].stat()
    files[0].write_bytes(files[0].read_bytes().replace(b"a", b"b"))
    os.utime(files[0], ns=(before.st_atime_ns, before.st_mtime_ns))


def one_more(files: list[Path]) -> None:
    files[0].with_suffix(".9").write_bytes(b"late\n")


def on_restart(
    change: Callable[[list[Path]], None], kind: str, everyone: bool, wiped: bool = False
) -> Scenario:
    """A node ends before its sorted runs are synced or sent, and returns to other files than it had."""

    def play(bed: Testbed, client: Client) -> None:
        good, origin = client.submit("t", FIRST, "local")["job"], follower(bed)
        client.job("wait", good, "--mirrored")
        for machine in bed.machines:
            bed.network.cap(machine, 2)
        with held(bed.nodes if everyone else [origin], "/run-"):
            job = client.submit("t", TONIGHT, kind, "--detach", changes=("appended",))["job"]
            await_true(origin.disk.sprung, "the node to sort", 0.01)
            with recorded(bed, change.__name__, [origin.machine]):
                bed.kill(bed.nodes if everyone else [origin])
        files = sorted(client.folder_of(TONIGHT).glob(f"{origin.name}.*"))
        change(files)
        if wiped:
            bed.empty_disks([origin])
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        client.await_everyone()
        verdict = client.job("wait", job)
        # The checker holds a job that commits to the files as they were at its start.
        if verdict["code"] != 0:
            # Shared files may be dealt to several readers, and the first to miss one fails the job.
            changed = files if change is all_gone and kind == "shared" else files[:1]
            named = next((path for path in changed if str(path) in verdict["errors"]), files[0])
            expect_refusal(verdict, named.parent, named.relative_to(bed.inputs))
        expect(verdict["code"] == 0 or change is not one_more, f"a new file failed it: {verdict['errors']}")
        expect_table(client, "t", good if verdict["code"] else job)
        client.job("report", job)

    return play


def unmatched_on_some_nodes(bed: Testbed, client: Client) -> None:
    good = client.submit("t", FIRST, "local")["job"]
    for holders in (bed.nodes[:-1], bed.nodes[1:], bed.nodes[2:3]):
        without = [node.name for node in bed.nodes if node not in holders]
        submitted = client.submit("t", SECOND, "local", holders=holders, must_succeed=False)
        expect_refusal(submitted, *without)
        # A load stops at the first node that has no file, whichever that is.
        loaded = client.load(SECOND, True, holders=holders, must_succeed=False)
        expect_refusal(loaded, next((name for name in without if f"on {name}" in loaded["errors"]), without))
        expect_table(client, "t", good)
    names = ["--nodes", "n0,n2"]
    expect_refusal(
        client.submit("t", SECOND, "local", *names, holders=bed.nodes[:1], must_succeed=False), "n2"
    )
    holders = [bed.nodes[0], bed.nodes[2]]
    # A node that holds no input need not even be there.
    with strike(bed, pause_node, follower(bed) if follower(bed) not in holders else bed.nodes[1], Random(0)):
        done = client.submit("t", SECOND, "local", *names, holders=holders, changes=("appended",))
        expect_table(client, "t", done["job"])
    for node in done["json"]["per_node"]:
        sizes = [path.stat().st_size for path in client.folder_of(SECOND).glob(f"{node['name']}.*")]
        told = (node["input_files"], node["input_bytes"])
        expect(told == (len(sizes), sum(sizes)), f"{node['name']} is said to have read {told}, not {sizes}")
    client.await_everyone()
    client.load(SECOND, True, *names, holders=holders)
    expect_table(client, "u", client.submit("u", SECOND, "dataset", holders=holders)["job"])


def drained_and_paused(bed: Testbed, client: Client) -> None:
    """A drained node stores nothing, but its own input is still part of the job."""
    good, node = client.submit("t", FIRST, "local")["job"], follower(bed)
    client.run("drain", "cluster", "drain", node.name)
    with strike(bed, pause_node, node, Random(0)):
        await_true(lambda: client.state_of(node) == "down", "the pause to be noticed")
        expect_refusal(client.submit("t", SECOND, "local", "--patience", "3s", must_succeed=False), node.name)
        expect_refusal(client.load(SECOND, True, "--patience", "3s", must_succeed=False), node.name)
        expect_table(client, "t", good)
    client.await_everyone()
    expect_table(client, "t", client.submit("t", SECOND, "local")["job"])
    client.load(SECOND, True)
    expect_table(client, "u", client.submit("u", SECOND, "dataset")["job"])


def drained_in_mid_load(bed: Testbed, client: Client) -> None:
    recipe, node = ("tail", 14, 24 << 20), follower(bed)
    for machine in bed.machines:
        bed.network.cap(machine, 10)
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(client.load, recipe)
        await_true(lambda: any(path.name.startswith("chunk") for path in node.disk.files()), "a chunk", 0.02)
        client.run("drain", "cluster", "drain", node.name)
        expect(loading.result()["code"] == 0, f"the load failed: {loading.result()['errors']}")
    for machine in bed.machines:
        bed.network.cap(machine, LINK_MBIT)
    expect_table(client, "t", client.submit("t", recipe, "dataset")["job"])


def drained_in_mid_read(bed: Testbed, client: Client) -> None:
    """The reader's cluster file does not have the nodes that its parts move to."""
    job = client.submit("t", ("url", 6, 32 << 20), "local", "--part-size", 1 << 20)["job"]
    client.job("wait", job, "--mirrored")

    def move_house() -> None:
        for machine in (4, 5):
            client.run("add", "cluster", "add", address(machine))
        bed.follow_cluster_file()
        client.await_everyone()
        for name in ("n2", "n3"):
            client.run("drain", "cluster", "drain", name)

    client.cat("t", meanwhile=move_house)


CASES: dict[str, Scenario] = {
    f"input_{play.__name__}": play
    for play in (unmatched_on_some_nodes, drained_and_paused, drained_in_mid_load, drained_in_mid_read)
}
CASES |= {
    f"input_{change.__name__}_{kind}_{'all_restart' if everyone else 'one_restarts'}": on_restart(
        change, kind, everyone
    )
    for change in (all_gone, one_gone, emptied, edited, one_more)
    for kind, everyone in (("local", False), ("local", True), ("shared", True))
}
CASES["input_wiped_with_its_machine"] = on_restart(all_gone, "local", False, wiped=True)
