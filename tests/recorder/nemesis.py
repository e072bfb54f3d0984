"""Strikes the cluster with one fault after another."""

import contextlib
import os
import random
import re
import signal
import time
from pathlib import Path

from cases.rig.basics import shell
from cases.rig.disks import mount_image, shut_down_filesystem
from cases.rig.machines import nft
from cases.rig.processes import signal_all

from recorder.cluster import C, cli
from recorder.history import note, now
from recorder.options import A


class Nemesis:
    def __init__(self):
        self.rng, self.saved = random.Random(A.seed), set()
        # Unseen damage makes a second lost disk one too many, so all of it then strikes one machine.
        self.victim = self.rng.randrange(A.nodes) if {"rot", "lose"} & set(A.faults.split(",")) else None

    def look(self, machines):
        """Peak memory, and nodes that have ended unasked."""
        for m in machines:
            if not C.running(m):
                note({"kind": "died", "node": m, "status": C.processes[m].returncode, "log": C.log(m)[-900:]})
                C.kill(m)
                C.start(m)
            elif found := re.search(
                r"VmHWM:\s*(\d+)", Path(f"/proc/{C.processes[m].pid}/status").read_text()
            ):
                note({"kind": "memory", "node": m, "bytes": int(found[1]) << 10})

    def is_calm(self, safe):
        status = C.status()
        if not status.get("leader") or not C.is_ready(status):
            return False
        self.leader = int(status["leader"][1:])
        if not all(node.get("caught_up", True) for node in status["nodes"] if node.get("keeper")):
            return False
        listed = C.json_if_any("ls", "--json") if safe else {"tables": [], "datasets": []}
        stored = [one for table in listed.get("tables", []) for one in [table, *table["other_versions"]]]
        if any(one["unreadable"] for one in stored) and C.is_ready(C.status()):
            note({"kind": "unreadable", "ls": listed, "unix": time.time()})
        return listed and not any(
            one["at_risk"] or one["unreadable"]
            for table in listed["tables"] + listed["datasets"]
            for one in [table, *table.get("other_versions", [])]
        )

    def settle(self, safe=True):
        end = now() + 100
        while not self.is_calm(safe):
            self.look([m for m in range(A.nodes) if not C.running(m)])
            if now() > end:
                note({"kind": "unsettled", "status": C.status(), "ls": C.json_if_any("ls", "--json")})
                return False
            time.sleep(0.4)
        return True

    def save(self, m):
        signal_all(pids := C.pids(m), signal.SIGSTOP)
        time.sleep(0.1)
        shell(
            f"rm -rf old{m}; mkdir old{m}; cp -a --sparse=always {' '.join(C.disk(m))} old{m}/", check=False
        )
        signal_all(pids, signal.SIGCONT)
        self.saved.add(m)

    def strike(self, kind, m, other):
        """Returns what ends the fault."""
        peers = "ip saddr 10.55.0.10-10.55.0.200"
        if kind in ("ruin", "relic"):  # All stop at once, and one comes back empty or old.
            end = self.strike("outage" if A.disks else "blackout", m, other)
            shell(f"rm -rf {' '.join(C.disk(m))}", check=not A.disks)
            if kind == "relic":
                shell(f"cp -a old{m}/* {C.data}/")
            if A.disks:
                shell(f"sync -f {C.disk(m)[0]}" if kind in ("empty", "old", "ruin", "relic") else "true")
            return end
        if kind in ("power", "outage"):  # What has not been synced is lost.
            self.look(machines := [m] if kind == "power" else range(A.nodes))
            for one in machines:
                C.signal(one, signal.SIGSTOP)
            for one in machines:
                shut_down_filesystem(C.disk(one)[0])
            C.kill(*machines)
            for one in machines:
                shell(f"for i in 1 2 3 4 5; do umount {C.disk(one)[0]} && exit; sleep 1; done; exit 1")
                mount_image(f"disk-n{one}.img", C.disk(one)[0])
            return lambda: C.start(*machines)
        if kind == "roll":  # Each node is restarted in turn.
            for one in self.rng.sample(range(A.nodes), A.nodes):
                self.strike("term", one, other)()
                self.settle(False)
            return lambda: None
        if kind == "hang":
            C.freeze(m)
            return C.thaw
        if kind == "full":
            filler, free = C.disk(m)[0] + "/filler", os.statvfs(C.disk(m)[0])
            size = free.f_bfree * free.f_frsize - (20 << 20)
            shell(f"fallocate -l {size} {filler}; head -c 100M /dev/zero >>{filler}", check=False)
            return lambda: os.unlink(filler)
        if kind in ("rot", "lose"):
            files = shell(f"find {C.disk(m)[0]}/data -type f -size +0", check=False).split()
            for path in self.rng.sample(files, len(files) // 3):
                with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                    file.seek(self.rng.randrange(os.path.getsize(path)))
                    file.write(self.rng.randbytes(2)) if kind == "rot" else os.unlink(path)
            return lambda: None
        if kind == "drain":
            cli("cluster", "drain", f"n{m}", timeout=15)
            return lambda: cli("cluster", "drain", f"n{m}", "--undo")
        if kind == "mute":  # it cannot dial out
            C.rule(m, "iifname eth0 tcp flags & (syn|ack) == syn|ack drop")
            shell(f"ip netns exec m{m} ss -K 'dport >= :7400 and dport <= :7410'", check=False)
            return lambda: nft(f"m{m}", "flush chain inet t i")
        if kind in ("kill", "empty", "old", "node", "term"):
            self.look([m])
            if kind in ("node", "term"):
                C.processes[m].send_signal(signal.SIGKILL if kind == "node" else signal.SIGTERM)
                C.processes[m].wait(60)
            C.kill(m)
            if kind in ("empty", "old"):
                shell(f"rm -rf {' '.join(C.disk(m))}", check=not A.disks)
            if kind == "old":
                shell(f"cp -a old{m}/* {C.data}/")
            if A.disks:
                shell(f"sync -f {C.disk(m)[0]}" if kind in ("empty", "old", "ruin", "relic") else "true")
            return lambda: C.start(m)
        if kind == "blackout":
            self.look(range(A.nodes))
            for one in range(A.nodes):
                C.signal(one, signal.SIGSTOP)
            C.kill(*range(A.nodes))
            return lambda: C.start(*range(A.nodes))
        if kind == "pause":
            pids = C.pids(m) if self.rng.random() < 0.6 else [C.processes[m].pid]
            signal_all(pids, signal.SIGSTOP)
            return lambda: signal_all(pids, signal.SIGCONT)
        if kind == "slow":
            shell(f"tc -n m{m} qdisc replace dev eth0 root tbf rate 2mbit burst 16k limit 100k")
            return lambda: shell(f"tc -n m{m} qdisc del dev eth0 root")
        verdict = "meta l4proto tcp reject with tcp reset" if kind == "reject" else "drop"
        if kind == "pair":
            peers = f"ip saddr {C.host(other)}"
        if kind == "deaf":  # it can dial out, but nobody can dial it
            peers += " tcp dport 7400-7410"
        C.rule(m, f"iifname eth0 {peers} {verdict}")
        if kind in ("cut", "reject", "pair"):
            chain = "add chain inet t o { type filter hook output priority 0; }"
            nft(
                f"m{m}",
                f"{chain}\nadd rule inet t o oifname eth0 {peers.replace('saddr', 'daddr')} "
                f"tcp flags & rst == 0 {verdict}",
            )
            return lambda: nft(f"m{m}", "flush chain inet t i\nflush chain inet t o")
        return lambda: nft(f"m{m}", "flush chain inet t i")

    def run(self, until):
        rng, kinds = self.rng, A.faults.split(",")
        while now() < until and A.faults != "none":
            kind = rng.choice(kinds)
            if not self.settle(kind in ("empty", "old", "two", "ruin", "relic")):
                return
            time.sleep(rng.random() * (1.5 if A.quick else 3) + (4 if A.nodes == 3 else 0))
            m = (
                self.leader
                if rng.random() < (0.2 if A.quick and kind != "term" else 0.5)
                else rng.randrange(A.nodes)
            )
            if kind in ("old", "relic") and self.saved and m not in self.saved and rng.random() < 0.6:
                m = rng.choice(sorted(self.saved))
            if kind in ("old", "empty", "rot", "lose", "ruin", "relic") and self.victim is not None:
                m = self.victim
            other = rng.choice([one for one in range(A.nodes) if one != m])
            op = {"kind": "fault", "what": kind, "nodes": [m], "leader": self.leader, "t0": now()}
            if kind in ("old", "relic") and (m not in self.saved or rng.random() < 0.4):
                self.save(m)
                time.sleep(rng.choice([0.3, 1, 3]))
                self.settle()
            if kind == "two" and A.nodes >= 4:
                op.update(nodes=[m, other], both=rng.choices(["kill", "pause", "cut", "term"], k=2))
                ends = [self.strike(op["both"][0], m, other)]
                time.sleep(rng.random() * 6)
                ends.append(self.strike(op["both"][1], other, m))
            else:
                ends = [self.strike("kill" if kind == "two" else kind, m, other)]
            everyone = list(range(A.nodes))
            if kind in ("blackout", "outage", "ruin", "relic", "roll", "pair"):
                op["nodes"] = [m, other] if kind == "pair" else everyone
            spans = (
                [0, 0, 0.3, 1, 2.3]
                if A.quick
                else [0.1, 0.5, 1.5, 2.5, 4, 6, 9, 14] + [36] * (rng.random() < 0.3)
            )
            time.sleep(rng.choice(spans) * (op["nodes"] != everyone))
            for end in ends:
                end()
            note(op)
            if kind in ("empty", "old", "ruin", "relic"):
                time.sleep(3)
                self.settle()
        time.sleep(max(0, until - now()))
