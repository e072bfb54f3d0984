"""Hosts with a network namespace each. Machine N is mN, whose eth0 leads to portN of the bridge `hub`."""

import signal
import time

from cases.rig.basics import AT_END, ROOT, need_root, shell
from cases.rig.disks import mount_ext4
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write_keys
from cases.rig.processes import signal_all


def plug_in(name, port, address):
    """Makes a machine, with an empty chain `i` in table `t` for the rules on what it receives."""
    shell(
        f"ip netns add {name} && ip link add name {port} type veth peer name eth0 netns {name} && "
        f"ip link set {port} master hub up && ip -n {name} addr add {address}/24 dev eth0 && "
        f"ip -n {name} link set eth0 up && ip -n {name} link set lo up"
    )
    nft(name, "add table inet t\nadd chain inet t i { type filter hook input priority 0; }")


def nft(name, rules):
    shell(f"ip netns exec {name} nft -f -", rules + "\n")


class MachineCluster(HostCluster):
    """All share one cluster file. Clients are at 10.55.0.1, and nodes may read ./in."""

    timeout = 120
    status_timeout = 20

    def __init__(self, size, memory="128M", own_disks=False, options=()):
        need_root("named network namespaces")
        shell("mkdir -p in /run/netns && mount -t tmpfs none /run/netns")
        shell("ip link add name hub up type bridge && ip addr add 10.55.0.1/24 dev hub")
        for machine in range(size):
            plug_in(f"m{machine}", f"port{machine}", self.host(machine))
        super().__init__(size, start=False, memory=memory, inputs=ROOT + "/in", options=options)
        for machine in range(size if own_disks else 0):
            mount_ext4(self.disk(machine)[0], 600, options="")
        self.frozen: set[int] = set()
        AT_END.callback(self.thaw)  # or whoever waits for such a disk could never end
        self.start(*range(size))
        self.ready()

    def host(self, machine):
        return f"10.55.0.{10 + machine}"

    def file_of(self, machine):
        return self.file

    def install(self, machine):
        pass

    def node_program(self, machine):
        return ["ip", "netns", "exec", f"m{machine}", str(self.program)]

    def is_ready(self, status):
        return all(one["state"] == "up" for one in status["nodes"] + status["etcd"])

    def ready(self, seconds=90, must=True):
        return super().ready(seconds, must)

    def write(self, name, keys):
        return write_keys(f"{ROOT}/in/{name}", keys)

    def pids(self, machine):
        return [int(pid) for pid in shell(f"ip netns pids m{machine}", check=False).split()]

    def kill(self, *machines):
        for _ in range(100):
            if not (pids := [pid for machine in machines for pid in self.pids(machine)]):
                break
            signal_all(pids, signal.SIGKILL)
            time.sleep(0.02)
        for machine in machines:
            self.processes[machine].wait()

    def rule(self, machine, rule):
        nft(f"m{machine}", "add rule inet t i " + rule)

    def heal(self):
        for machine in range(self.size):
            nft(f"m{machine}", "flush chain inet t i")

    def slow_links(self, rate):
        for machine in range(self.size):
            shell(f"tc -n m{machine} qdisc replace dev eth0 root tbf rate {rate} burst 16k limit 100k")

    def freeze(self, machine):
        """Writes to the node's own disk hang."""
        self.frozen.add(machine)
        shell(f"fsfreeze -f {self.disk(machine)[0]}")

    def thaw(self):
        while self.frozen:
            shell(f"fsfreeze -u {self.disk(self.frozen.pop())[0]}", check=False)
