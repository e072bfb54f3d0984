"""A network namespace for each machine, routed through the harness's own, where the clients run."""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

LINK_MBIT = 40


def tool(*words: object, text: str = "") -> None:
    subprocess.run(list(map(str, words)), input=text, text=True, check=True)


def isolated(*command: str) -> list[str]:
    """The words that run a command as root of new network, mount and pid namespaces."""
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    namespaces = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    return ["unshare", *namespaces, *as_root, *command]


def subnet(machine: int) -> str:
    return f"10.{1 + machine // 250}.{machine % 250}"


def address(machine: int) -> str:
    return f"{subnet(machine)}.2"


class Network:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.rules: list[tuple[str, str]] = []
        folder.mkdir()
        tool("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def enter(self, machine: int) -> list[str]:
        """The words that run a command on the machine."""
        return ["nsenter", f"--net={self.folder / str(machine)}"]

    def add(self, machine: int) -> None:
        handle, link, net = self.folder / str(machine), f"link{machine}", subnet(machine)
        handle.touch()
        tool("unshare", f"--net={handle}", "true")
        hub = f"link add {link} type veth peer name eth0 netns {handle}\n"
        tool("ip", "-batch", "-", text=f"{hub}addr add {net}.1/24 dev {link}\nlink set {link} up\n")
        own = f"link set lo up\naddr add {net}.2/24 dev eth0\nlink set eth0 up\n"
        tool(*self.enter(machine), "ip", "-batch", "-", text=f"{own}route add default via {net}.1\n")
        self.cap(machine, LINK_MBIT)

    def cap(self, machine: int, mbit: int) -> None:
        """A thin link stretches a small job, so that faults find it in every phase."""
        bucket = f"root tbf rate {mbit}mbit burst 128k limit 4m".split()
        tool(*self.enter(machine), "tc", "qdisc", "replace", "dev", "eth0", *bucket)

    @contextlib.contextmanager
    def clogged(self, machine: int, mbit: int, queue_s: int) -> Iterator[None]:
        """A slow link with a deep queue each way, which another program's transfers keep full."""
        # With a smaller burst than before, a packet that is queued already could block the link for ever.
        bucket = f"root tbf rate {mbit}mbit burst 128k limit {mbit * 125_000 * queue_s}".split()
        tool(*self.enter(machine), "tc", "qdisc", "replace", "dev", "eth0", *bucket)
        tool("tc", "qdisc", "add", "dev", f"link{machine}", *bucket)
        with socket.create_server((f"{subnet(machine)}.1", 0)) as server:
            server.settimeout(60)
            far = [*self.enter(machine), sys.executable, "-m", "tests.faults.transfer"]
            ends = [subprocess.Popen([*far, *map(str, server.getsockname())])]
            with server.accept()[0] as near:
                near.setblocking(True)
                here = [sys.executable, "-m", "tests.faults.transfer"]
                ends.append(subprocess.Popen(here, stdin=near.fileno()))
        yield
        for end in ends:
            end.kill()
            end.wait()
        tool("tc", "qdisc", "del", "dev", f"link{machine}", "root")
        self.cap(machine, LINK_MBIT)

    @staticmethod
    def sent_bytes() -> int:
        """What all machines have sent through their caps."""
        rows = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines())
        return sum(int(counts.split()[0]) for name, _, counts in rows if name.strip().startswith("link"))

    @contextlib.contextmanager
    def filtering(self, *rules: str, clients_too: bool = True) -> Iterator[None]:
        """Applies nftables rules to what passes between machines, and by default to and from clients."""
        hooks = ("forward", "input", "output") if clients_too else ("forward",)
        added = [(hook, rule) for hook in hooks for rule in rules]
        self.rules += added
        self._apply()
        yield
        for entry in added:
            self.rules.remove(entry)
        self._apply()

    def _apply(self) -> None:
        lines = ["add table ip faults", "flush table ip faults"]
        for hook in ("forward", "input", "output"):
            lines.append(f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}")
        lines += [f"add rule ip faults {hook} {rule}" for hook, rule in self.rules]
        tool("nft", "-f", "-", text="\n".join(lines) + "\n")
