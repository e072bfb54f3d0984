"""The faults. Each is a context: it strikes a machine on entry, and heals on exit."""

import contextlib
import os
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from .network import LINK_MBIT, address, tool
from .testbed import Node, Testbed

Healing = Iterator[None]
SILENCE_LIMIT_S = 4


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
    bed.record.add("far_end", machines=[other])
    pair = f"{{ {address(node.machine)}, {address(other)} }}"
    with bed.network.filtering(f"ip saddr {pair} ip daddr {pair} drop"):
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


def fill_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    yield from disk_order(bed, node, "full")


def fail_fsync(bed: Testbed, node: Node, dice: Random) -> Healing:
    yield from disk_order(bed, node, "failing")


def empty_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    bed.kill(bed.on(node.machine))
    bed.empty_disks(bed.on(node.machine))
    yield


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
    bed.signal(bed.on(machine), signal.SIGCONT)
    # On overloaded cores the copy can outlast the silence that a node is allowed. That is a fault too.
    if bed.record.now() - paused > SILENCE_LIMIT_S:
        bed.record.add("fault", end=paused, name="slow_backup", machines=[machine])


def old_disk(bed: Testbed, node: Node, dice: Random) -> Healing:
    """Restores what `back_up` saved."""
    bed.kill(bed.on(node.machine))
    for folder in folders_on(bed, node.machine):
        shutil.rmtree(folder, ignore_errors=True)
        tool("cp", "-a", "--sparse=always", bed.root / "backup" / folder.name, folder)
    for neighbour in bed.on(node.machine):
        neighbour.disk.take_as_durable()
    yield


def rot_data(bed: Testbed, node: Node, dice: Random) -> Healing:
    stored = [path for path in node.disk.files() if path.parent.parent.name == "data"]
    for path in dice.sample(stored, min(len(stored), dice.choice((1, 4, 20)))):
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
PASSING += [cut_one_way, garble_wire, slow_down, fill_disk, fail_fsync]
DESTRUCTIVE: list[Fault] = [empty_disk, old_disk, rot_data, rot_data, rot_catalogue]
WIDE: list[Fault] = [cut_pair, restart_all, power_loss_everywhere]


@contextlib.contextmanager
def strike(bed: Testbed, fault: Fault, node: Node, dice: Random) -> Healing:
    """Whoever calls this starts the dead nodes again afterwards."""
    bed.record.add("fault", name=fault.__name__, node=node.name, machines=[node.machine])
    yield from fault(bed, node, dice)
    bed.record.add("healed", name=fault.__name__, node=node.name)
