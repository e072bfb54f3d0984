"""A job's report against the kernel's count, under each kind of fault, on short prefixes with long tails."""

import time
from random import Random

from .client import Client
from .faults import (
    HOLD_UPS,
    Fault,
    cut_off,
    cut_pair,
    fill_disk,
    kill_node,
    pause_node,
    power_loss,
    power_loss_everywhere,
    recorded,
    reset_connections,
    restart_all,
    strike,
)
from .inputs import make_keys
from .network import LINK_MBIT, address
from .record import Event, await_true
from .scenarios import Scenario, expect, expect_table, follower
from .testbed import Testbed
from .wire import Wire

KEYS = ("tail", 13, 36 << 20)
THIN_MBIT = 8
# Heartbeats, a node and second. They go on before and after the job, when no report counts them.
UPKEEP_BYTES_PER_S = 1024
# For each connection: its handshake, which is upkeep if heartbeats needed it.
HANDSHAKE_BYTES = 1024
# For each connection that broke: what was written to it and never left.
UNSENT_BYTES = 64 << 10


def job_bytes(report: Event) -> int:
    """Those between nodes, without upkeep."""
    return int(sum(report["bytes"].values()) - report["bytes"]["upkeep"] - report["etcd_bytes"])


class Audit:
    def __init__(self, bed: Testbed, client: Client) -> None:
        self.bed = bed
        self.client = client
        for machine in bed.machines:
            bed.network.cap(machine, THIN_MBIT)
        self.wire = Wire({node.port for node in bed.nodes})
        self.begun = time.monotonic()

    def start_job(self, kind: str, share: float) -> str:
        """Returns once that share of the keys has crossed."""
        job: str = self.client.submit("t", KEYS, kind, "--mirror", "never", "--detach")["job"]
        await_true(lambda: self.wire.totals()[0] > share * KEYS[2], "the exchange to be under way", 0.02)
        return job

    def close(self, job: str, may_lack: int = 0, repair_goes_on: bool = False) -> Event:
        """A report may lack bytes only if it names some node as unknown, or is taken during a repair."""
        self.client.job("wait", job)
        self.client.await_everyone()
        arrived, _, connections = self.wire.totals()
        due = self.least(arrived, connections)
        report: Event = self.client.job("report", job)["json"]
        may_lack = may_lack if report["unknown"] else 0
        counted, told = job_bytes(report), f"unknown {report['unknown']}; by counter: {report['bytes']}"
        expect(counted >= due - may_lack, f"the report lacks {due - counted} bytes from before it; {told}")
        while True:
            # What a cancelled job had written may still be queued at a link.
            await_true(self.is_quiet, "the links to empty", 0)
            arrived, left, connections = self.wire.totals()
            least = self.least(arrived, connections) - may_lack
            if counted >= least or not repair_goes_on:
                break
            # No other counter may make up for what the first report lacks.
            copied = self.client.job("report", job)["json"]["bytes"]["mirror"] - report["bytes"]["mirror"]
            counted = job_bytes(report) + copied
            expect(counted >= least, f"a later report lacks {least - counted} bytes from before it; {told}")
        broken = max(0, connections - self.usual_connections())
        told = f"{counted} bytes; {arrived} arrived and {left} left; {told}"
        self.bed.record.add("audit", told=told, least=least, connections=connections)
        expect(least <= counted <= left + UNSENT_BYTES * broken, f"the report has {told}")
        for machine in self.bed.machines:
            self.bed.network.cap(machine, LINK_MBIT)
        return report

    def least(self, arrived: int, connections: int) -> float:
        upkeep = UPKEEP_BYTES_PER_S * len(self.bed.nodes) * (time.monotonic() - self.begun)
        return arrived - upkeep - HANDSHAKE_BYTES * connections

    def is_quiet(self) -> bool:
        before = self.wire.totals()[0]
        time.sleep(0.5)
        return self.wire.totals()[0] - before < 2 * UPKEEP_BYTES_PER_S * len(self.bed.nodes)

    def usual_connections(self) -> int:
        return len(self.bed.nodes) * (len(self.bed.nodes) - 1)


def undisturbed(bed: Testbed, client: Client) -> None:
    audit = Audit(bed, client)
    report = audit.close(audit.start_job("local", 0))
    expect(report["unknown"] == [], "some bytes are unknown")
    expect(report["repeated_bytes"] == 0 or report["races"], "bytes were repeated for no reason")


def cancelled(bed: Testbed, client: Client) -> None:
    audit = Audit(bed, client)
    job = audit.start_job("local", 0.3)
    client.job("cancel", job)
    report = audit.close(job)
    expect(report["crash_free"] and not report["unknown"], "a cancelled job blames a node")


def during_a_repair(bed: Testbed, client: Client) -> None:
    """A node is cut off after the commit. A report must have all that arrived before it was asked for."""
    audit = Audit(bed, client)
    job = audit.start_job("shared", 0)
    audit.close(job)
    for machine in bed.machines:
        bed.network.cap(machine, THIN_MBIT // 4)
    at_commit = audit.wire.totals()[0]
    with strike(bed, cut_off, follower(bed), Random(1)):
        await_true(lambda: audit.wire.totals()[0] > at_commit + KEYS[2] // 20, "the repair", 0.02)
        arrived, _, connections = audit.wire.totals()
        least = audit.least(arrived, connections)
        report = client.job("report", job)["json"]
        expect(job_bytes(report) >= least, f"the report has {job_bytes(report)} of {least} bytes")
    for machine in bed.machines:
        bed.network.cap(machine, LINK_MBIT)
    client.await_everyone()


def repair_goes_on(bed: Testbed, client: Client) -> None:
    """A node is missed after the commit, and is back before its ranges have been rebuilt."""
    audit = Audit(bed, client)
    job = audit.start_job("shared", 0)
    client.job("wait", job)
    for machine in bed.machines:
        bed.network.cap(machine, THIN_MBIT // 4)
    at_commit = audit.wire.totals()[0]
    with strike(bed, pause_node, follower(bed), Random(1)):
        await_true(lambda: audit.wire.totals()[0] > at_commit + KEYS[2] // 100, "the repair", 0.02)
    audit.close(job, repair_goes_on=True)


def later_night(change: str, fault: Fault | None) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        recipe = ("url", *KEYS[1:])
        client.submit("t", recipe, "local", "--mirror", "before-commit")
        audit = Audit(bed, client)
        options: Event = {"changes": (change,), "removed": make_keys(recipe)[:1000]}
        job = client.submit("t", recipe, "local", "--detach", **options)["job"]
        if fault:
            await_true(lambda: audit.wire.totals()[0] > KEYS[2] // 100, "the night to be under way", 0.005)
            with strike(bed, fault, follower(bed), Random(1)):
                time.sleep(3)
        client.job("wait", job, "--mirrored")
        expect(audit.close(job)["base_version"], "the night did not use its base")
        expect_table(client, "t", job)

    return play


def held_up(fault: Fault, seconds: float, kind: str, at_leader: bool = False) -> Scenario:
    """No process ends, so the checker holds the job to the bound. Here it must also know all its bytes."""

    def play(bed: Testbed, client: Client) -> None:
        audit = Audit(bed, client)
        job = audit.start_job(kind, 0.25)
        with strike(bed, fault, bed.leader() if at_leader else follower(bed), Random(1)):
            time.sleep(seconds)
        report = audit.close(job)
        expect(report["crash_free"], f"no process ended, yet it is not crash-free: {report['crashed']}")
        expect(not report["unknown"], f"no process ended, yet {report['unknown']} are unknown")
        expect_table(client, "t", job)

    return play


def cut_from_a_third(at_leader: bool) -> Scenario:
    """For the whole job, so its keys can cross only by way of other nodes."""

    def play(bed: Testbed, client: Client) -> None:
        audit, node = Audit(bed, client), bed.leader() if at_leader else follower(bed)
        far = [other.machine for other in bed.nodes if other not in (node, bed.leader())][-2:]
        near, hosts = address(node.machine), f"{{ {', '.join(map(address, far))} }}"
        rules = (f"ip saddr {near} ip daddr {hosts} drop", f"ip saddr {hosts} ip daddr {near} drop")
        with recorded(bed, "cut_third", [node.machine, *far]), bed.network.filtering(*rules):
            job = audit.start_job("local", 0)
            expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        report = audit.close(job)
        expect(report["crash_free"] and not report["unknown"], f"it blames {report['crashed']}")
        expect_table(client, "t", job)

    return play


def crashing(fault: Fault, at_leader: bool = False) -> Scenario:
    """The counts of finished ranges survive, and so do those of all that came after."""

    def play(bed: Testbed, client: Client) -> None:
        audit, node = Audit(bed, client), bed.leader() if at_leader else follower(bed)
        job = audit.start_job("local", 0.6)
        finished = sum(
            p.stat().st_size for n in bed.nodes for p in n.disk.files() if p.name.startswith("segment")
        )
        with strike(bed, fault, node, Random(1)):
            dead = {one.name for one in bed.nodes if not one.process}
            arrived = audit.wire.totals()[0]
        bed.start(bed.nodes)
        # A finished range's keys have each crossed once, but a sync may not have been through.
        report = audit.close(job, may_lack=int(arrived - 0.8 * finished))
        expect(set(report["crashed"]) == dead, f"{report['crashed']} are said to have crashed, not {dead}")
        expect(set(report["unknown"]) <= dead, f"{report['unknown']} are unknown, but only {dead} ended")
        expect_table(client, "t", job)

    return play


CASES: dict[str, Scenario] = {"audit_undisturbed": undisturbed, "audit_cancelled": cancelled}
CASES |= {
    f"audit_{fault.__name__}_{'leader' if at_leader else 'follower'}": held_up(fault, 5, kind, at_leader)
    for fault in HOLD_UPS
    for at_leader, kind in ((False, "shared"), (True, "local"))
}
CASES["audit_during_a_repair"] = during_a_repair
CASES["audit_repair_goes_on"] = repair_goes_on
CASES["audit_cut_pair"] = held_up(cut_pair, 25, "local")
CASES |= {
    "audit_cut_third_follower": cut_from_a_third(False),
    "audit_cut_third_leader": cut_from_a_third(True),
}
CASES["audit_fill_disk"] = held_up(fill_disk, 2, "shared")
CASES |= {
    f"audit_{f.__name__}": crashing(f) for f in (kill_node, power_loss, restart_all, power_loss_everywhere)
}
CASES["audit_kill_leader"] = crashing(kill_node, at_leader=True)
CASES |= {f"audit_night_{change}": later_night(change, None) for change in ("appended", "moved")}
CASES["audit_night_reset"] = later_night("rewritten", reset_connections)
CLUSTERS = dict.fromkeys(CASES, (6, 6))
