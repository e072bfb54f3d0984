"""Directed cases, most on four machines. The checker judges their records too."""

import contextlib
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import MIRROR_MODES, Client
from .faults import (
    PASSING,
    Fault,
    cannot_be_dialled,
    cannot_dial,
    cut_off,
    cut_pair,
    fail_fsync,
    isolation,
    pause_machine,
    pause_node,
    strike,
)
from .inputs import Recipe
from .nemesis import COMMIT, caught_at
from .network import address, tool
from .record import PROGRESS_LIMIT_S, await_true
from .seeded import await_intact, await_keepers, await_repair, lose_power_and_machine
from .testbed import Node, Testbed

FIRST: Recipe = ("url", 1, 3 << 20)
SECOND: Recipe = ("twin", 2, 3 << 20)
Scenario = Callable[[Testbed, Client], None]
SCENARIOS: dict[str, Scenario] = {}


class Unmet(Exception):
    """A scenario's own expectation."""


def expect(condition: object, what: str) -> None:
    if not condition:
        raise Unmet(what)


def scenario(play: Scenario) -> Scenario:
    SCENARIOS[play.__name__] = play
    return play


def follower(bed: Testbed) -> Node:
    """Neither the leader nor, if that can be had, a host of etcd."""
    others = [node for node in (bed.nodes[3], bed.nodes[2], *bed.nodes) if node is not bed.leader()]
    return min(others, key=lambda node: bed.has_etcd(node.machine))


def expect_table(client: Client, table: str, job: str) -> None:
    expect(client.ls(table).get("json", {}).get("job") == job, f"table {table} is not that of job {job}")
    expect(client.cat(table)["code"] == 0, f"table {table} cannot be read")


def await_phase(client: Client, job: str, phase: str) -> None:
    await_true(lambda: client.poll("job", "status", job).get("phase", "").startswith(phase), phase, 0.05)


def await_sent(bed: Testbed, mib: int) -> None:
    """Until that much more has crossed the links. `job status` would wait in their queues."""
    mark = bed.network.sent_bytes() + (mib << 20)
    await_true(lambda: bed.network.sent_bytes() > mark, "the exchange to be under way", 0.05)


def await_leader_after_two_losses(bed: Testbed, client: Client) -> None:
    """Two machines of four go on only when they are told to. Among six, nobody helps."""
    if len(bed.machines) == 4:
        gone = ",".join(node.name for node in bed.nodes if not node.process)
        words = "cluster", "recover", "--without", gone, "--accept-loss"
        expect(client.run("recover", *words)["code"] == 0, "no recovery")
    await_true(lambda: client.poll("ls"), "a leader")


def await_no_files(bed: Testbed) -> None:
    await_true(lambda: not any(node.disk.files() for node in bed.nodes), "the job's files to be cleared away")


@contextlib.contextmanager
def held(nodes: list[Node], bait: str) -> Iterator[None]:
    for node in nodes:
        node.disk.order("trap", bait)
    yield
    for node in nodes:
        node.disk.revoke("trap")


@scenario
def origin_destroyed_before_commit(bed: Testbed, client: Client) -> None:
    """Its runs are never synced, which holds back the commit while its keys cross."""
    origin = follower(bed)
    with held([origin], "/run-"):
        job = client.submit("t", FIRST, "local", "--mirror", "never", "--detach")["job"]
        await_phase(client, job, "committing")
        bed.destroy(origin.machine)
        shutil.rmtree(client.folder_of(FIRST))
    expect(client.job("wait", job)["code"] == 0, "the job did not commit")
    # Most of etcd must live on, so if it lost a member, the second machine is the one without.
    bed.destroy(3 if origin.machine != 3 else bed.leader().machine)
    await_leader_after_two_losses(bed, client)
    expect_table(client, "t", job)


@scenario
def origin_falls_silent_before_commit(bed: Testbed, client: Client) -> None:
    """As above, but the spares for its keys start while it is not yet lost."""
    origin = follower(bed)
    with held([origin], "/run-"):
        job = client.submit("t", FIRST, "local", "--mirror", "never", "--detach")["job"]
        await_phase(client, job, "committing")
        bed.record.add("fault", name="pause_machine", machines=[origin.machine])
        bed.signal(bed.on(origin.machine), signal.SIGSTOP)
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        bed.destroy(origin.machine)
        shutil.rmtree(client.folder_of(FIRST))
    bed.destroy(3 if origin.machine != 3 else bed.leader().machine)
    await_leader_after_two_losses(bed, client)
    expect_table(client, "t", job)


@scenario
def owner_vanishes_just_before_commit(bed: Testbed, client: Client) -> None:
    """No connection closes and no heartbeat is yet late, so only asking every node can tell."""
    owner = follower(bed)
    origin = next(node for node in bed.nodes if node not in (owner, bed.leader()))
    with contextlib.ExitStack() as away:
        with held([origin], "/run-"):
            job = client.submit("t", FIRST, "local", "--mirror", "never", "--detach")["job"]
            await_phase(client, job, "committing")
            expect(any(path.name.startswith("segment") for path in owner.disk.files()), "it owns no range")
            away.enter_context(bed.network.filtering(*isolation([owner.machine])))
            bed.destroy(owner.machine)
            shutil.rmtree(client.folder_of(FIRST))
        # A client would hear of it too late: by then the table might have been repaired.
        await_true(lambda: f"{job} is committed" in bed.log(bed.leader()), "the commit", 0.01)
        # Most of etcd lives on, since the owner or this machine has no member.
        bed.destroy(3 if owner.machine != 3 else origin.machine)
        await_leader_after_two_losses(bed, client)
        client.job("wait", job)
        expect_table(client, "t", job)


@scenario
def origin_fails_to_sync_before_commit(bed: Testbed, client: Client) -> None:
    """The node lives on, but its runs are no copy of the ranges that are finished."""
    origin = follower(bed)
    with contextlib.ExitStack() as failing:
        with held([origin], "/run-"):
            job = client.submit("t", FIRST, "local", "--mirror", "never", "--detach")["job"]
            await_phase(client, job, "committing")
            failing.enter_context(strike(bed, fail_fsync, origin, Random(0)))
        await_true(lambda: "file_damaged" in bed.log(origin), "the sync to fail", 0.01)
    expect(client.job("wait", job)["code"] == 0, "the job did not commit")
    lose_power_and_machine(bed, client, (origin.machine + 1) % 4, Random(1))
    expect_table(client, "t", job)
    client.job("report", job)


@scenario
def only_copy_returns(bed: Testbed, client: Client) -> None:
    absent = follower(bed)
    with strike(bed, pause_machine, absent, Random(0)):
        job = client.submit("t", FIRST, "local", "--detach")["job"]
        await_phase(client, job, "waiting")
        client.cat("t")
    expect(client.job("wait", job)["code"] == 0, "the job did not resume")
    expect_table(client, "t", job)


@scenario
def only_copy_stays_away(bed: Testbed, client: Client) -> None:
    absent = follower(bed)
    bed.destroy(absent.machine)
    failed = client.submit("t", FIRST, "local", "--patience", "2s", must_succeed=False)
    expect(failed["code"] == 1, "the job did without some of its input")
    for name in (absent.name, str(client.folder_of(FIRST))):
        expect(name in failed["errors"], f"the error does not name {name}: {failed['errors']}")
    client.cat("t")
    await_no_files(bed)


@scenario
def input_changes_between_attempts(bed: Testbed, client: Client) -> None:
    """The file keeps its size. Half of one input and half of another must never be committed."""
    origin = follower(bed)
    for node in bed.nodes:
        bed.network.cap(node.machine, 2)
    job = client.submit("t", ("tail", 3, 6 << 20), "shared", "--detach")["job"]
    await_phase(client, job, "exchanging")
    bed.signal([origin], signal.SIGSTOP)
    for path in client.folder_of(("tail", 3, 0)).iterdir():
        path.write_bytes(path.read_bytes().replace(b"a", b"b"))
    bed.destroy(origin.machine)
    for node in bed.nodes:
        bed.network.cap(node.machine, 40)
    verdict = client.job("wait", job)
    expect(verdict["code"] == 0 or "changed" in verdict["errors"], f"unclear: {verdict['errors']}")
    client.cat("t")


@scenario
def full_disks(bed: Testbed, client: Client) -> None:
    kept = client.submit("t", FIRST, "shared", "--mirror", "before-commit")["job"]
    full = follower(bed)
    bed.record.add("fault", name="fill_disk", machines=[full.machine])
    full.disk.order("full")
    failed = client.submit("t", SECOND, "local", must_succeed=False)
    expect(failed["code"] == 1, "a job committed without the input of the full node")
    expect("No space left" in failed["errors"] and full.name in failed["errors"], failed["errors"])
    expect_table(client, "t", kept)
    expect_table(client, "u", client.submit("u", SECOND, "shared")["job"])
    full.disk.revoke("full")
    expect_table(client, "t", client.submit("t", SECOND, "local")["job"])


@scenario
def all_disks_full(bed: Testbed, client: Client) -> None:
    """The catalogue cannot be written either."""
    bed.record.add("fault", name="fill_disk", machines=bed.machines)
    for node in bed.nodes:
        node.disk.order("full")
    failed = client.submit("t", FIRST, "shared", must_succeed=False)
    expect(failed["code"] == 1 and "No space left" in failed["errors"], f"unclear: {failed['errors']}")
    expect(failed["end"] - failed["start"] < 40, "the error was slow to come")
    for node in bed.nodes:
        node.disk.revoke("full")
    client.await_everyone()
    if failed["job"]:
        client.job("wait", failed["job"])
    expect_table(client, "u", client.submit("u", FIRST, "shared")["job"])


@scenario
def job_too_large_for_the_disks(bed: Testbed, client: Client) -> None:
    """Real file systems of 3 MiB fill up together."""
    bed.kill(bed.nodes)
    for node in bed.nodes:
        tool("mount", "-t", "tmpfs", "-o", "size=3m", "small", node.disk.folder)
    client.await_everyone()
    small: Recipe = ("url", 4, 300_000)
    kept = client.submit("t", small, "shared")["job"]
    bed.record.add("fault", name="fill_disk", machines=bed.machines)
    for kind, size in (("shared", 7 << 20), ("local", 16 << 20), ("upload", 8 << 20)):
        failed = client.submit("t", ("tail", size, size), kind, must_succeed=False)
        expect(failed["code"] == 1 and "No space left" in failed["errors"], f"unclear: {failed['errors']}")
        expect_table(client, "t", kept)

    def space_is_free() -> bool:
        return all(path.parent.name == kept for node in bed.nodes for path in node.disk.files())

    # Well before a partial upload would be dropped as stale.
    await_true(space_is_free, "free space", limit_s=20)
    expect_table(client, "u", client.submit("u", small, "upload")["job"])


def remove_on_full_disks(bed: Testbed, client: Client, idle_s: float) -> None:
    """All nodes and etcd members share one real file system, which another program keeps full."""
    bed.kill(bed.nodes)
    disks = bed.root / "disks"
    tool("mount", "-t", "tmpfs", "-o", "size=500m", "small", disks)
    bed.file.with_name("cluster.json.served").unlink()  # as the manual says, to begin again on empty disks
    client.await_everyone()
    time.sleep(idle_s)
    for table in ("t", "u"):
        client.submit(table, FIRST, "shared", "--mirror", "before-commit")
    kept = client.ls("u")["json"]["job"]

    def fill() -> None:
        with contextlib.suppress(OSError), (disks / "filler").open("ab", buffering=0) as filler:
            while filler.write(bytes(1 << 20)):
                pass

    bed.record.add("fault", name="fill_disk", machines=bed.machines)
    # Records of some kilobytes, so that the keepers' files and etcd's must grow.
    for _ in range(20):
        fill()
        client.run(
            "filling",
            "submit",
            "v",
            "--shared",
            bed.inputs / ("x/" * 1500),
            must_succeed=False,
            kill_after_s=5,
        )
    client.rm("t")
    await_true(lambda: {p.parent.name for n in bed.nodes for p in n.disk.files()} == {kept}, "free space")
    fill()
    bed.kill([bed.leader()])
    fill()
    client.rm("u")
    client.cat("u")


@scenario
def rm_works_on_full_disks(bed: Testbed, client: Client) -> None:
    remove_on_full_disks(bed, client, idle_s=0)


@scenario
def rm_works_on_full_disks_once_etcd_has_its_reserve(bed: Testbed, client: Client) -> None:
    remove_on_full_disks(bed, client, idle_s=10)


@scenario
def uploads_go_round_a_paused_node(bed: Testbed, client: Client) -> None:
    """They begin before it is lost. Copies that wait for it must not keep the other nodes from copying."""
    with strike(bed, pause_node, follower(bed), Random(0)), ThreadPoolExecutor() as pool:
        uploads = {t: pool.submit(client.submit, t, ("url", ord(t), 3 << 20), "upload") for t in "tuv"}
        for table, upload in uploads.items():
            done = upload.result()
            expect(done["end"] - done["start"] < 60, "an upload waited for a copy until its time limit")
            expect_table(client, table, done["job"])


@scenario
def a_cancelled_local_load_stops(bed: Testbed, client: Client) -> None:
    """No chunk can be synced, so the load would hold each node's turn to sort for minutes."""

    def expect_free_nodes() -> None:
        words = ["load", "next", "--local", bed.inputs / "absent"]
        following = client.run("next_load", *words, must_succeed=False, kill_after_s=15)
        expect("no file matches" in following["errors"], "the next load had to wait")

    with held(bed.nodes, ".upload"), ThreadPoolExecutor(1) as pool:
        pending = pool.submit(client.load, FIRST, local=True, must_succeed=False)
        await_true(lambda: all(node.disk.sprung() for node in bed.nodes), "the load to start")
        client.run("cancel_load", "job", "cancel", client.poll("job", "list")["jobs"][0]["job"])
        expect("cancelled" in pending.result()["errors"], f"unclear: {pending.result()['errors']}")
        expect_free_nodes()
    await_no_files(bed)
    with held(bed.nodes, ".upload"):
        client.load(FIRST, local=True, kill_after_s=2)
        expect_free_nodes()


@scenario
def scrub_finds_rot_in_the_catalogue(bed: Testbed, client: Client) -> None:
    job = client.submit("t", ("url", 4, 1000), "shared")["job"]
    await_keepers(bed, client)
    records = bed.keepers[0].disk.folder / "catalog" / "records"
    inode = records.stat().st_ino
    bed.record.add("fault", name="rot_catalogue", machines=[bed.keepers[0].machine])
    bed.keepers[0].disk.flip_bit(records, Random(0))
    await_true(lambda: records.stat().st_ino != inode, "the copy to be replaced", limit_s=30)
    expect_table(client, "t", job)


@scenario
def scrub_finds_rot(bed: Testbed, client: Client) -> None:
    """Nobody reads the tables until every damaged file has been noticed and replaced."""
    jobs = {mode: client.submit(mode, FIRST, "shared", "--mirror", mode)["job"] for mode in MIRROR_MODES}
    client.job("wait", jobs["after-commit"], "--mirrored")
    rotting, dice = follower(bed), Random(0)
    bed.record.add("fault", name="rot_data", machines=[rotting.machine])
    damaged = [path for path in rotting.disk.files() if path.name.startswith(("segment", "spare"))]
    inodes = set()
    for path in damaged:
        with contextlib.suppress(FileNotFoundError):
            inodes.add((path, path.stat().st_ino))
            rotting.disk.flip_bit(path, dice)
    await_true(lambda: not any(p.exists() and p.stat().st_ino == i for p, i in inodes), "the scrub")
    expect("file_damaged" in bed.log(rotting), "the node did not log the damage")
    # No `verify`, which could itself set off the repair. The leader's order to delete shows that it knows.
    await_true(lambda: not any(p.name.startswith("damaged") for p in rotting.disk.files()), "the repair")
    client.await_two_copies()
    bed.destroy((rotting.machine + 1) % 4)
    await_true(lambda: client.poll("ls"), "a leader")
    for table, job in jobs.items():
        expect_table(client, table, job)


@scenario
def lost_copies_are_rebuilt(bed: Testbed, client: Client) -> None:
    """Each machine is destroyed in turn. One without etcd is not even replaced."""
    jobs = {mode: client.submit(mode, FIRST, "local", "--mirror", mode)["job"] for mode in MIRROR_MODES}
    shutil.rmtree(client.folder_of(FIRST))
    for machine in (3, 0, 1):
        bed.destroy(machine)
        if machine != 3:
            client.await_everyone(but="n3")
        await_true(lambda: client.state_of(bed.nodes[3]) == "down", "the loss")
        await_repair(bed, client)
    bed.destroy(2)
    await_leader_after_two_losses(bed, client)
    for table, job in jobs.items():
        expect_table(client, table, job)


def commit_on_thin_links(bed: Testbed, client: Client) -> str:
    """The mirror then takes some seconds."""
    for machine in bed.machines:
        bed.network.cap(machine, 8)
    job: str = client.submit("thin", ("url", 3, 24 << 20), "local")["job"]
    return job


def await_mirror_pages(client: Client, job: str) -> None:
    await_true(
        lambda: client.run("poll", "job", "report", job)["json"]["bytes"]["mirror"] > 2 << 20, "pages", 0.05
    )


def expect_mirror_survives(bed: Testbed, client: Client, job: str, machine: int) -> None:
    expect(client.job("wait", job, "--mirrored")["code"] == 0, "the table was not mirrored")
    await_intact(client, "thin")
    bed.destroy(machine)
    await_true(lambda: client.poll("ls"), "a leader")
    expect_table(client, "thin", job)


@scenario
def mirror_is_a_plain_copy(bed: Testbed, client: Client) -> None:
    job = commit_on_thin_links(bed, client)
    client.job("wait", job, "--mirrored")
    sent = client.job("report", job)["json"]["bytes"]["mirror"]
    copies: dict[str, list[bytes]] = {}
    for path in (path for node in bed.nodes for path in node.disk.files() if path.name.startswith("segment")):
        copies.setdefault(path.name, []).append(path.read_bytes())
    expect(all(len(both) == 2 and both[0] == both[1] for both in copies.values()), "two copies differ")
    stored = sum(len(both[0]) for both in copies.values())
    expect(sent < 1.02 * stored, f"the mirror sent {sent} bytes for {stored}")
    expect_mirror_survives(bed, client, job, 3)


@scenario
def mirror_outlives_a_partners_restart(bed: Testbed, client: Client) -> None:
    job = commit_on_thin_links(bed, client)
    partner = follower(bed)
    await_mirror_pages(client, job)
    bed.record.add("fault", name="kill_node", machines=[partner.machine])
    bed.kill([partner])
    client.await_everyone()
    expect_mirror_survives(bed, client, job, (partner.machine + 1) % 4)


@scenario
def mirror_takes_no_keys_from_rotten_runs(bed: Testbed, client: Client) -> None:
    job = commit_on_thin_links(bed, client)
    partner, dice = follower(bed), Random(0)
    bed.record.add("fault", name="rot_data", machines=[partner.machine])
    for path in 500 * [path for path in partner.disk.files() if path.name.startswith("run")]:
        with contextlib.suppress(FileNotFoundError):
            partner.disk.flip_bit(path, dice)
    expect_mirror_survives(bed, client, job, (partner.machine + 1) % 4)


def commit_with_a_model(bed: Testbed, client: Client) -> str:
    """A model pays on these keys."""
    for machine in bed.machines:
        bed.network.cap(machine, 8)
    job: str = client.submit("thin", ("page", 3, 48 << 20), "local")["job"]
    return job


def await_a_copy(bed: Testbed, holders: list[Node]) -> None:
    """Until one of them shares a segment with another node."""

    def names(node: Node) -> set[str]:
        return {path.name for path in node.disk.files() if path.name.startswith("segment")}

    pairs = [(holder, other) for holder in holders for other in bed.nodes if other is not holder]
    await_true(lambda: any(names(holder) & names(other) for holder, other in pairs), "a copy", 0.05)


@scenario
def mirror_with_a_model_outlives_its_sender(bed: Testbed, client: Client) -> None:
    job = commit_with_a_model(bed, client)
    sender = follower(bed)
    await_a_copy(bed, [sender])
    expect_mirror_survives(bed, client, job, sender.machine)
    await_true(lambda: client.ls("thin").get("json", {}).get("mirrored"), "the repair")
    await_intact(client, "thin")


@scenario
def mirror_takes_no_keys_from_rotten_segments(bed: Testbed, client: Client) -> None:
    job = commit_with_a_model(bed, client)
    partner, dice = follower(bed), Random(0)
    await_a_copy(bed, [node for node in bed.nodes if node is not partner])
    bed.record.add("fault", name="rot_data", machines=[partner.machine])
    for path in [path for path in partner.disk.files() if path.name.startswith("segment")]:
        with contextlib.suppress(FileNotFoundError):
            partner.disk.flip_bit(path, dice)
    expect_mirror_survives(bed, client, job, (partner.machine + 1) % 4)
    expect("file_damaged" in bed.log(partner), "the damage went unnoticed")


@scenario
def add_and_drain(bed: Testbed, client: Client) -> None:
    jobs = {mode: client.submit(mode, FIRST, "local", "--mirror", mode)["job"] for mode in MIRROR_MODES}
    client.load(SECOND)
    client.run("add", "cluster", "add", address(4))
    bed.follow_cluster_file()
    client.await_everyone()
    jobs["new"] = client.submit("new", FIRST, "local")["job"]
    expect(bed.nodes[4].disk.files(), "the new node got no work")
    client.run("drain", "cluster", "drain", "n3")
    await_true(lambda: not bed.nodes[3].disk.files(), "the drained node to hold no file")
    bed.destroy(3)
    bed.destroy(0)
    await_true(lambda: client.poll("ls"), "a leader")
    jobs["loaded"] = client.submit("loaded", SECOND, "dataset")["job"]
    for table, job in jobs.items():
        expect_table(client, table, job)


@scenario
def drained_keeper_hands_over(bed: Testbed, client: Client) -> None:
    """Among seven machines one is no keeper, and takes the duty."""
    job = client.submit("t", FIRST, "local")["job"]
    drained = bed.keepers[0]
    client.run("drain", "cluster", "drain", drained.name)
    client.run("drain", "cluster", "drain", drained.name, "--undo")
    await_repair(bed, client)
    expect(drained not in bed.keepers, "it is still a keeper")
    lose_power_and_machine(bed, client, bed.keepers[0].machine, Random(0))
    expect_table(client, "t", job)


def replace_behind_leader(bed: Testbed, client: Client, fault: Fault) -> None:
    """The leader goes in the middle of a commit, and comes back after the table has been replaced."""
    old = bed.leader()
    with contextlib.ExitStack() as away, ThreadPoolExecutor(1) as pool:
        pending = pool.submit(client.submit, "t", FIRST, "shared")
        with caught_at(bed, COMMIT, PROGRESS_LIMIT_S) as caught:
            expect(caught, "the commit was not seen")
            away.enter_context(strike(bed, fault, old, Random(1)))
        first = pending.result()["job"]
        job = client.submit("t", SECOND, "shared")["job"]
        expect(bed.leader() is not old, "the leader did not change")
        for _ in range(5):
            expect_table(client, "t", job)
    for _ in range(10):
        expect_table(client, "t", job)
    client.await_everyone()
    client.job("report", first)
    await_intact(client, "t")
    expect_table(client, "t", job)


@scenario
def paused_leader_wakes(bed: Testbed, client: Client) -> None:
    replace_behind_leader(bed, client, pause_machine)


@scenario
def cut_off_leader_returns(bed: Testbed, client: Client) -> None:
    replace_behind_leader(bed, client, cut_off)


@scenario
def all_of_etcd_is_lost(bed: Testbed, client: Client) -> None:
    client.submit("t", FIRST, "upload")
    client.submit("gone", FIRST, "shared")
    client.rm("gone")
    job = client.submit("t", SECOND, "local", "--mirror", "never")["job"]
    bed.record.add("fault", name="lose_etcd", machines=[])
    bed.kill(bed.nodes)
    for node in bed.nodes:
        node.disk.cut_power(Random(0), 0)
        if node.etcd_folder:
            shutil.rmtree(node.etcd_folder)
    client.await_everyone()
    expect_table(client, "t", job)
    client.cat("gone")
    client.job("report", job)
    expect_table(client, "u", client.submit("u", FIRST, "shared")["job"])


@scenario
def emptied_and_lagging_members_do_not_outvote(bed: Testbed, client: Client) -> None:
    """Machines 0 and 1 alone know of a commit. Then 0 is down, 1 is empty, and 2 is back."""
    client.submit("t", FIRST, "shared", "--mirror", "before-commit")
    await_keepers(bed, client)
    bed.record.add("fault", name="kill_machine", machines=[2])
    bed.kill(bed.on(2))
    job = client.submit("t", SECOND, "shared", "--mirror", "before-commit")["job"]
    bed.kill(bed.on(0))
    bed.destroy(1)
    bed.start(bed.on(1, 2))
    client.cat("t", must_succeed=False, kill_after_s=6)
    client.await_everyone()
    expect_table(client, "t", job)


def lose_all_at_commit(mode: str, machine: int) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        job = client.submit("t", FIRST, "local", "--mirror", mode)["job"]
        lose_power_and_machine(bed, client, machine, Random(1))
        expect_table(client, "t", job)

    return play


SCENARIOS |= {f"blackout_{mode}": lose_all_at_commit(mode, at) for at, mode in enumerate(MIRROR_MODES)}


def lasting(fault: Fault, at_leader: bool) -> Scenario:
    """The fault strikes in mid-exchange and never heals. One machine is not needed for anything."""

    def play(bed: Testbed, client: Client) -> None:
        old = client.submit("old", SECOND, "local", "--mirror", "never")["job"]
        with contextlib.ExitStack() as active, ThreadPoolExecutor(1) as pool:
            pending = pool.submit(client.submit, "t", FIRST, "shared", kill_after_s=PROGRESS_LIMIT_S)
            with caught_at(bed, ".upload", PROGRESS_LIMIT_S):
                node = bed.leader() if at_leader else follower(bed)
                active.enter_context(strike(bed, fault, node, Random(1)))
            expect(pending.result()["code"] == 0, f"the job did not commit: {pending.result()['errors']}")
            expect_table(client, "t", pending.result()["job"])
            expect_table(client, "old", old)
            expect_table(client, "u", client.submit("u", SECOND, "upload")["job"])
            client.await_two_copies()

    return play


SCENARIOS |= {
    f"lasting_{fault.__name__}_{'leader' if at_leader else 'follower'}": lasting(fault, at_leader)
    for fault in (*PASSING, cannot_dial, cannot_be_dialled, cut_pair)
    for at_leader in (False, True)
}
