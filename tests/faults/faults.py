"""The faults. Each is a context: it strikes a machine on entry, and heals on exit."""

import contextlib
import json
import itertools
import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from .network import LINK_MBIT, address, tool
from .record import PROGRESS_LIMIT_S, await_true
from .testbed import Node, Testbed

Healing = Iterator[None]
SILENCE_LIMIT_S = 4


@contextlib.contextmanager
def recorded(bed: Testbed, name: str, machines: list[int]) -> Healing:
    bed.record.add("fault", name=name, machines=machines)
    yield
    bed.record.add("healed", name=name, machines=machines)


def isolation(machines: list[int]) -> list[str]:
    hosts = ", ".join(map(address, machines))
    return [f"ip {side} {{ {hosts} }} drop" for side in ("saddr", "daddr")]


def cut_power(bed: Testbed, nodes: list[Node], dice: Random) -> None:
    """All stop before any can see another go."""
    bed.signal(nodes, signal.SIGSTOP)
    bed.kill(nodes)
    luck = dice.choice((0, 0, 0.5))
    for node in nodes:
        node.disk.cut_power(dice, luck)


def kill_node(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill([node])
    yield


def kill_machine(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill(bed.on(node.machine))
    yield


def kill_etcd(bed: Testbed, node: Node, dice: Random) -> Healing:
    host = bed.on(node.machine)[0].process
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{host.pid}/task").glob("*/children") if host else ():
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGKILL)
    yield


def pause_node(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Its etcd runs on."""
    if node.process:
        node.process.send_signal(signal.SIGSTOP)
    yield
    bed.signal([node], signal.SIGCONT)


def pause_machine(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.signal(bed.on(node.machine), signal.SIGSTOP)
    yield
    bed.signal(bed.on(node.machine), signal.SIGCONT)


def power_loss(bed: Testbed, node: Node, dice: Random) -> Healing:
    with bed.network.filtering(*isolation([node.machine])):
        cut_power(bed, bed.on(node.machine), dice)
        yield


def cut_off(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Clients may still reach it, and so be offered stale answers."""
    with bed.network.filtering(*isolation([node.machine]), clients_too=dice.random() < 0.4):
        yield


def drop_one_way(bed: Testbed, node: Node, side: str, calls_only: bool) -> Healing:
    ports = ", ".join(map(str, {other.port for other in bed.nodes}))
    match = f"ip {side} {address(node.machine)}" + (f" tcp dport {{ {ports} }}" if calls_only else "")
    with bed.network.filtering(f"{match} drop", clients_too=False):
        yield


def cut_one_way(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Packets are lost in one direction, or only the nodes' calls are, while etcd's get through."""
    return drop_one_way(bed, node, dice.choice(("saddr", "daddr")), dice.choice((False, True)))


def cannot_dial(bed: Testbed, node: Node, dice: Random) -> Healing:
    return drop_one_way(bed, node, "saddr", True)


def cannot_be_dialled(bed: Testbed, node: Node, dice: Random) -> Healing:
    return drop_one_way(bed, node, "daddr", True)


def cut_pair(bed: Testbed, node: Node, dice: Random) -> Healing:
    other = dice.choice([machine for machine in bed.machines if machine != node.machine])
    pair = f"{{ {address(node.machine)}, {address(other)} }}"
    with (
        recorded(bed, "cut_far_end", [other]),
        bed.network.filtering(f"ip saddr {pair} ip daddr {pair} drop"),
    ):
        yield


def cut_pair_partly(bed: Testbed, node: Node, dice: Random) -> Healing:
    """The link to one other machine loses many of its packets."""
    other = dice.choice([machine for machine in bed.machines if machine != node.machine])
    pair = f"{{ {address(node.machine)}, {address(other)} }}"
    rule = f"ip saddr {pair} ip daddr {pair} numgen random mod 100 < {dice.choice((10, 30, 60))} drop"
    with recorded(bed, "cut_far_end", [other]), bed.network.filtering(rule):
        yield


def reset_connections(bed: Testbed, node: Node, dice: Random) -> Healing:
    """As a firewall does that has lost its state."""
    sides = (f"ip {side} {address(node.machine)}" for side in ("saddr", "daddr"))
    rules = [f"{side} meta l4proto tcp numgen random mod 20 == 0 reject with tcp reset" for side in sides]
    with bed.network.filtering(*rules, clients_too=False):
        yield


def garble_wire(bed: Testbed, node: Node, dice: Random) -> Healing:
    """A veth checks no TCP checksum, so the damage reaches the program."""
    match = f"ip saddr {address(node.machine)} meta length > 400 numgen random mod 20 == 0"
    with bed.network.filtering(f"{match} @th,2400,8 set 0x55"):
        yield


def disk_order(bed: Testbed, node: Node, order: str) -> Healing:
    for neighbour in bed.on(node.machine):
        neighbour.disk.order(order)
    yield
    for neighbour in bed.on(node.machine):
        neighbour.disk.revoke(order)


def slow_down(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.network.cap(node.machine, LINK_MBIT // dice.choice((10, 40)))
    yield from disk_order(bed, node, "slow")
    bed.network.cap(node.machine, LINK_MBIT)


def clog_link(bed: Testbed, node: Node, dice: Random) -> Healing:
    with bed.network.clogged(node.machine, 2, queue_s=4):
        yield


def stall_in_turn(bed: Testbed, turns: Iterator[tuple[Node, float, float]]) -> Healing:
    """Each turn stops a node, but not its etcd, for some seconds, and then lets it run for some."""
    healed = threading.Event()

    def take_turns() -> None:
        for node, stopped_s, running_s in turns:
            for number, seconds in ((signal.SIGSTOP, stopped_s), (signal.SIGCONT, running_s)):
                if process := node.process:
                    process.send_signal(number)
                healed.wait(seconds)
            if healed.is_set():
                return

    thread = threading.Thread(target=take_turns, daemon=True)
    thread.start()
    yield
    healed.set()
    thread.join()


def starve(bed: Testbed, node: Node, dice: Random) -> Healing:
    """As on a crowded host, it runs for about a seventh of the time, with stalls of up to 2.5 s."""
    stalls = (min(0.1 * dice.paretovariate(1.5), 2.5) for _ in itertools.count())
    return stall_in_turn(bed, ((node, stall_s, 0.04) for stall_s in stalls))


def roll_pauses(bed: Testbed, node: Node, dice: Random) -> Healing:
    """From this one on, one node after another is paused for 2 s."""
    nodes = itertools.islice(itertools.cycle(bed.nodes), bed.nodes.index(node), None)
    return stall_in_turn(bed, ((one, 2, 0) for one in nodes))


def fill_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    yield from disk_order(bed, node, "full")


def fail_fsync(bed: Testbed, node: Node, dice: Random) -> Healing:
    yield from disk_order(bed, node, "failing")


def empty_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill(bed.on(node.machine))
    bed.empty_disks(bed.on(node.machine))
    yield


def lose_input(bed: Testbed, node: Node, dice: Random) -> Healing:
    """It restarts without the disk that holds its `--local` input."""
    bed.kill([node])
    bed.lose_input([node])
    yield


def wipe_machine(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill(bed.on(node.machine))
    bed.lose_input(bed.on(node.machine))
    return empty_disk(bed, node, dice)


def drain_node(bed: Testbed, node: Node, dice: Random) -> Healing:
    """The drain is called off, done or not. A cluster that cannot spare the node refuses it."""
    words = [str(bed.setup.binary), "cluster", "drain", node.name, "--cluster", str(bed.file)]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as drain:
        await_true(lambda: drain.poll() is not None or bed.is_drained(node), "the drain to begin", 0.02)
        yield
        drain.kill()
    # A blackout in the same round has left no node running, and no change can be made without keepers.
    if not any(other.process for other in bed.nodes):
        bed.start(bed.nodes)
        status = [words[0], "cluster", "status", "--json", *words[-2:]]
        await_true(lambda: json.loads(subprocess.check_output(status))["leader"], "a leader")
    subprocess.run([*words, "--undo"], capture_output=True, check=True, timeout=PROGRESS_LIMIT_S)


def folders_on(bed: Testbed, machine: int) -> list[Path]:
    return [folder for node in bed.on(machine) for folder in (node.disk.folder, node.etcd_folder) if folder]


def back_up(bed: Testbed, machine: int) -> None:
    (bed.root / "backup").mkdir()
    paused = bed.record.now()
    bed.signal(bed.on(machine), signal.SIGSTOP)
    for folder in folders_on(bed, machine):
        # A thread that has not stopped yet may take a file away, as it may from any backup.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(folder, bed.root / "backup" / folder.name, ignore=shutil.ignore_patterns("0.tmp"))
            shutil.copytree(folder, bed.root / "inodes" / folder.name, copy_function=os.link)
    bed.signal(bed.on(machine), signal.SIGCONT)
    # On overloaded cores the copy can outlast the silence that a node is allowed. That is a fault too.
    if bed.record.now() - paused > SILENCE_LIMIT_S:
        bed.record.add("fault", end=paused, name="slow_backup", machines=[machine])
        bed.record.add("healed", name="slow_backup", machines=[machine])


def restore(bed: Testbed, node: Node, put_back: Callable[[Path, Path], None]) -> Healing:
    """From what `back_up` saved."""
    bed.kill(bed.on(node.machine))
    for folder in folders_on(bed, node.machine):
        put_back(bed.root / "backup" / folder.name, folder)
    for neighbour in bed.on(node.machine):
        neighbour.disk.take_as_durable()
    yield


def copy_over(backup: Path, folder: Path) -> None:
    """`cp -a` would give a new inode to each file that the harness has a hard link to."""
    tool("cp", "-R", "--preserve=mode,timestamps", "--sparse=always", f"{backup}/.", folder)


def old_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    def replace(backup: Path, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        copy_over(backup, folder)

    return restore(bed, node, replace)


def restored_in_place(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Files keep their inodes, and newer ones stay."""
    return restore(bed, node, copy_over)


def rolled_back(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Like a snapshot of the disk: just the old files, with the inodes and birth times that they had."""

    def roll_back(backup: Path, folder: Path) -> None:
        for path in sorted(folder.rglob("*"), reverse=True):
            if not path.is_dir():
                path.unlink()
            elif not (backup / path.relative_to(folder)).exists():
                path.rmdir()
        tool("cp", "-al", f"{bed.root / 'inodes' / folder.name}/.", folder)
        copy_over(backup, folder)

    return restore(bed, node, roll_back)


def names_of(path: Path) -> list[Path]:
    """A bundle of deltas is one file, with a name for each."""
    with contextlib.suppress(FileNotFoundError):
        inode = path.stat().st_ino
        return [Path(entry.path) for entry in os.scandir(path.parent) if entry.inode() == inode]
    return []


def rot_data(bed: Testbed, node: Node, dice: Random) -> Healing:
    stored = [path for path in node.disk.files() if path.parent.parent.name == "data"]
    for path in dice.sample(stored, min(len(stored), dice.choice((1, 4, 20)))):
        for name in {path, *names_of(path)}:
            bed.record.add("rotted", path=str(name.relative_to(node.disk.folder.parent)))
        with contextlib.suppress(FileNotFoundError):
            node.disk.flip_bit(path, dice)
    yield


def rot_catalogue(bed: Testbed, node: Node, dice: Random) -> Healing:
    """With a restart, since a keeper reads its files only then."""
    host = bed.on(node.machine)[0]
    bed.kill([host])
    with contextlib.suppress(FileNotFoundError):
        host.disk.flip_bit(host.disk.folder / "catalog" / dice.choice(("records", "promise")), dice)
    yield


def restart_all(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill(bed.nodes)
    yield


def power_loss_everywhere(bed: Testbed, node: Node, dice: Random) -> Healing:
    cut_power(bed, bed.nodes, dice)
    yield


Fault = Callable[[Testbed, Node, Random], Healing]

PASSING: list[Fault] = [kill_node, kill_machine, kill_etcd, pause_node, pause_machine, power_loss, cut_off]
PASSING += [cut_one_way, garble_wire, slow_down, fill_disk, fail_fsync, reset_connections]
RESTORING: list[Fault] = [old_disk, restored_in_place, rolled_back]
DESTRUCTIVE: list[Fault] = [empty_disk, wipe_machine, *RESTORING, rot_data, rot_data, rot_catalogue]
WIDE: list[Fault] = [cut_pair, restart_all, power_loss_everywhere]
# These end no process, so the byte bound holds through all of them.
HOLD_UPS: list[Fault] = [
    pause_node,
    pause_machine,
    cut_off,
    cut_one_way,
    garble_wire,
    slow_down,
    reset_connections,
]
# These leave every node sound, so none may be declared lost.
LATENESS: list[Fault] = [clog_link, starve, roll_pauses]


@contextlib.contextmanager
def strike(bed: Testbed, fault: Fault, node: Node, dice: Random) -> Healing:
    """Whoever calls this starts the dead nodes again afterwards."""
    with recorded(bed, fault.__name__, [node.machine]):
        yield from fault(bed, node, dice)
