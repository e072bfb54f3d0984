"""Hosts in network namespaces, joined by switches that live in a namespace too.

Nothing is added to the machine's own network, so two rigs can use the same addresses at once.

    node K: eth0 --- portK: switch0 --- uplink0 = uplink1 --- switch1 (only with a shared uplink)
                            the client
"""

import contextlib
import os
import signal
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .machines import CoreQuota, Machines, core_quota, slow_disk
from .shell import Command, background, run, wait_until

SUBNET = "10.201.0.0/16"
CLIENT_ADDRESS = "10.201.255.1"
# Of a full Ethernet frame, as tc counts it, this much is TCP payload.
PAYLOAD_SHARE = 1448 / 1514
# A switch port buffers 20 ms, as a small office switch does at 100 Mbit/s. A host queues more.
SWITCH_QUEUE_S = 0.020
HOST_QUEUE_S = 0.100
BURST_S = 0.002


@dataclass(frozen=True)
class Links:
    node_mbit: float  # each way; 0 is uncapped
    uplink_mbit: float  # between the two halves of the nodes; 0 puts all on one switch
    round_trip_ms: float
    congestion: str


@dataclass(frozen=True)
class Host:
    namespace: str
    address: str
    cores: range = range(0)  # none means any
    quota: CoreQuota | None = None
    disk: Command = ()  # goes before a node's command

    @property
    def core_share(self) -> float:
        """How many cores' worth it may use."""
        return self.quota.cores if self.quota else len(self.cores)

    def wrap_node(self, command: Command) -> Command:
        """As `wrap`, and with this host's share of its cores and its disk."""
        return [*(self.quota.join() if self.quota else []), *self.wrap([*self.disk, *command])]

    def wrap(self, command: Command) -> Command:
        """The command, run on this host."""
        pin = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        return ["ip", "netns", "exec", self.namespace, *pin, *command]

    def pids(self) -> list[int]:
        return [int(pid) for pid in run(["ip", "netns", "pids", self.namespace]).split()]

    def signal_all(self, number: signal.Signals) -> None:
        for pid in self.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def ip(self, *lines: str) -> None:
        run(["ip", "-n", self.namespace, "-batch", "-"], "\n".join(lines) + "\n")


@dataclass(frozen=True)
class Testbed:
    client: Host
    nodes: list[Host]
    links: Links

    @contextlib.contextmanager
    def capped(self) -> Iterator[None]:
        """Caps links and cores. Starting nodes and checking their output need not wait for slow ones."""
        caps = [(node, "eth0", self.links.node_mbit, HOST_QUEUE_S) for node in self.nodes]
        caps += [(self.client, f"port{k}", self.links.node_mbit, SWITCH_QUEUE_S) for k in range(len(caps))]
        caps += [(self.client, f"uplink{k}", self.links.uplink_mbit, SWITCH_QUEUE_S) for k in range(2)]
        with contextlib.ExitStack() as stack:
            for host, device, mbit, queue_s in caps:
                if mbit > 0:
                    tc = ["tc", "-n", host.namespace, "qdisc"]
                    run([*tc, "add", "dev", device, "root", *_token_bucket(mbit, queue_s)])
                    stack.callback(run, [*tc, "del", "dev", device, "root"])
            for node in self.nodes:
                if node.quota:
                    stack.enter_context(node.quota.enforced())
            yield

    def recap(self, index: int, mbit: float, only_inbound: bool = False, queue_s: float = 0) -> None:
        """Changes one node's cap while the links are capped."""
        ends = [(self.nodes[index], "eth0", HOST_QUEUE_S), (self.client, f"port{index}", SWITCH_QUEUE_S)]
        for host, device, usual_s in ends[1:] if only_inbound else ends:
            change = ["tc", "-n", host.namespace, "qdisc", "change", "dev", device, "root"]
            run([*change, *_token_bucket(mbit, queue_s or usual_s)])

    def cut_off(self, index: int) -> None:
        """The node's link stays up, but leads nowhere."""
        self.client.ip(f"link set port{index} nomaster")


def _token_bucket(mbit: float, queue_s: float) -> list[str]:
    bytes_per_s = mbit * 1e6 / 8
    burst = max(bytes_per_s * BURST_S, 4 * 1514)
    limit = max(bytes_per_s * queue_s, 64 * 1514)
    return f"tbf rate {mbit * 1e6:.0f}bit burst {burst:.0f} limit {limit:.0f}".split()


@contextlib.contextmanager
def _namespace(host: Host) -> Iterator[Host]:
    run(["ip", "netns", "add", host.namespace])
    try:
        host.ip("link set lo up")
        yield host
    finally:
        host.signal_all(signal.SIGKILL)
        run(["ip", "netns", "del", host.namespace])


def _add_switches(client: Host, links: Links) -> None:
    client.ip("link add switch0 up type bridge", f"addr add {CLIENT_ADDRESS}/16 dev switch0")
    if links.uplink_mbit > 0:
        client.ip(
            "link add switch1 up type bridge",
            "link add uplink0 type veth peer name uplink1",
            "link set uplink0 master switch0 up",
            "link set uplink1 master switch1 up",
        )


def _plug_in(client: Host, node: Host, index: int, switch: str, links: Links) -> None:
    client.ip(
        f"link add port{index} type veth peer name eth0 netns {node.namespace}",
        f"link set port{index} master {switch} up",
    )
    node.ip(
        f"addr add {node.address}/16 dev eth0",
        "link set eth0 up",
        f"route replace {SUBNET} dev eth0 congctl {links.congestion}",
    )


@contextlib.contextmanager
def _delay(client: Host, index: int, switch: str, delay_ms: float, work: Path) -> Iterator[None]:
    """Sends the node's link through VDE's wirefilter, which needs no netem in the kernel."""
    client.ip(
        f"tuntap add near{index} mode tap",
        f"tuntap add far{index} mode tap",
        f"link add delay{index} up type bridge",
        f"link set port{index} master delay{index}",
        f"link set near{index} master delay{index} up",
        f"link set far{index} master {switch} up",
    )
    hub = work / f"hub{index}"
    # Both programs end when their input does, so they get a pipe that stays open.
    start_hub: Command = ["vde_switch", "--hub", "--tap", f"near{index}", "--sock", hub]
    start_wire = ["wirefilter", "-v", f"{hub}:tap://far{index}", "-d", str(delay_ms)]
    with background(client.wrap(start_hub), work / "delay.log", pipes=True):
        wait_until((hub / "ctl").exists, "vde_switch")
        with background(client.wrap(start_wire), work / "delay.log", pipes=True):
            yield


@contextlib.contextmanager
def build_testbed(
    cores: list[int], links: Links, work: Path, cores_each: int = 1, machines: Machines = Machines()
) -> Iterator[Testbed]:
    """One node for each entry of `cores`, which is its first core."""
    name = f"psbench-{uuid.uuid4().hex[:8]}"
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(_namespace(Host(name, CLIENT_ADDRESS)))
        _add_switches(client, links)
        nodes = []
        disk = slow_disk(machines, work) if machines.disk_mb_s > 0 else ()
        for index, core in enumerate(cores):
            address = f"10.201.{index // 200}.{index % 200 + 10}"
            quota = None
            if (share := machines.share_of(index, len(cores))) < 1:
                quota = stack.enter_context(core_quota(f"{name}-{index}", share * cores_each))
            host = Host(f"{name}-{index}", address, range(core, core + cores_each), quota, disk)
            nodes.append(stack.enter_context(_namespace(host)))
            switch = "switch1" if links.uplink_mbit > 0 and 2 * index >= len(cores) else "switch0"
            _plug_in(client, nodes[-1], index, switch, links)
            if links.round_trip_ms > 0:
                # A round trip crosses two nodes' links, twice each.
                stack.enter_context(_delay(client, index, switch, links.round_trip_ms / 4, work))
        yield Testbed(client, nodes, links)
